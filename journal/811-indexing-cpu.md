# Indexing is bound by its instruction count

Indexing takes 14 to 18% less CPU on logs. That is far from the 2.5 times that `dense` needs, and no remaining item is above a sixth of it.

## Method

Both builds indexed 200,000 documents alternately, 27 to 45 times, in two class loaders of one JVM. The figures are the thread's CPU time, and the ratio is the median over the last two thirds of the pairs.
The 32-core machine had a load average of 30 to 60. Separate processes differed by more than any single change.

| µs per document, median | Before | Now | Ratio, and its quartiles |
|---|---|---|---|
| `bench` | 3.79 | 3.20 | 0.82; 0.79–0.87 |
| Reference corpus | 3.18 | 2.64 | 0.86; 0.77–0.96 |
| Container logs | 3.25 | 2.62 | 0.84; 0.79–0.91 |
| `bench --shape mixed` | 5.60 | 4.59 | 0.84; 0.80–0.85 |
| Prose | 2.06 | 1.85 | 0.91; 0.86–0.95 |

## Changes

The gains are differences of profiles on `bench` documents.

| Change | µs | Verdict |
|---|---|---|
| Classify text in four short loops, which C2 vectorizes. It did not vectorize the single long one. | −0.09 | Kept |
| Hash tokens with wyhash, compute shapes and grams a word at a time, and sort only by the hash | −0.25 | Kept |
| Two slots per set of the term cache, so that unique terms do not evict recurring ones, which then have fewer ids to sort and classify | −0.15 in writing, +0.15 in lookups | Kept with the next row |
| One loop, one multiplication and tables of masks for a frequent term | −0.08 | Kept |
| Cache short shapes | −0.04 | Kept |
| Twice the slots | 0 | Rejected |
| Load the slots and bytes of long terms in advance | +0.19 | Rejected: the time is not in cache misses. |
| A mask of each text's variables, so that collecting postings skips its words | −0.05, and +0.02 to compute it | Rejected |
| One multiplication per token for the hash of a template | −0.01 | Rejected |

## What stands in the way

In `dense`, indexing and tails take 2.9 µs in a young index, and 2.8 with 15M documents and one replica. Sealing takes 1.4 with the merges of the drain, and 0.8 in that large index. The profiles show no work that is done twice:
replicas build nothing, and no segment is merged.

| µs per document in `dense` | |
|---|---|
| Decoding columns, of which zstd 0.26 | 0.45 |
| Tokenizing | 0.2 |
| Term lookups: text; keywords | 0.55; 0.2 |
| Selecting, hashing and sorting rare tokens | 0.3 |
| Templates, and sorting and writing the other terms | 0.65 |
| Keywords and numbers | 0.25 |

A line has about 28 tokens, and five loops visit each: for its bounds, id, count, template and postings. One lookup of the line without its variables could replace that for its words. By the table it would save about 0.5 µs,
and would cost prose a pass; the tail's scans would have to read templates. It was not built. Beyond that, the index would have to do less: no positions, or no terms for numbers.

Sealing container logs takes 1.9 µs and the reference corpus 3.9, on one thread. Encoding templates is 40 to 46% of that, and decoding them for the verification 14%; no method has over 10%.

**Small segments cost twice as much.** Mixed documents take 8 µs in segments of 10,000 with their merge, for 4.6 in one segment. A searched node writes such segments when its tails exceed a twentieth of the heap, so
the next step for nodes with hundreds of searched primaries is a larger budget for tails, or smaller tails. It needs a test of the heap under faults.
