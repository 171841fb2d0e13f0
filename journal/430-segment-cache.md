# A cache per segment for repeated searches

Repeated phrases take 7 times less CPU, repeated infix wildcards 20 times less, and histograms half. Searches that are not repeated cost the same.
The six searches of `seqstore bench` together take about 1.6 times less, which is short of the 3 times that the whole node is to gain.

## Problem

In the `dashboards` scenario searches took 22 µs per document. A JFR profile of warm nodes (45 shards, about 3M documents, 30 searches a second during ingest) had
4,786 samples in searches: 37% decoded positions for phrases, and 7% timestamps for histograms. Both repeated the same work on the same immutable segments.

## Options

| Option | Verdict |
|---|---|
| Responses per shard | Not built. Every refresh and every move of the time range invalidates them. |
| Aggregation results per segment that lies inside the range | Not built. The largest segment of a shard holds most documents and usually contains the start of the range, and the key would have to describe the whole query. |
| Lucene's query cache | Not built. It serves only clauses without scores, and these phrases are scored. |
| Values that depend only on a segment's bytes | Chosen. Nothing is ever invalidated, so no answer can be stale. |

`SegmentCache` is one Caffeine cache of 1/32 of the heap. It has three kinds of value:

- **`PhraseMatches`** has the documents, and for each an index into the distinct pairs of frequency and norm. A search scores each pair once with its own statistics,
  which gives the exact maximum score of the segment, and skips the segment if that cannot compete.
- **`BlockHistograms`** has the bucket counts of each block of 1,024 timestamps. It serves blocks in which every document matches, so only the ends of the range
  and blocks with deletions are decoded.
- **`CachedPatternQuery`** has the documents of a prefix, wildcard, regexp or fuzzy query.

The first request for a key and segment leaves only a marker, because a search that is not repeated can often stop early. A value is published only after
`MappedReads.runGuarded` has passed, since an unreadable page raises its error asynchronously.

## Measurements

Three nodes with 2 GB heaps and `node.processors=2`, 2M documents in 45 shards, no writes. Values are CPU milliseconds of the search and virtual threads of all nodes per request:
the range of three passes after a warm-up pass, in each of two clusters per build. Ranges start at a random time, and half of the phrases are drawn from eight. The machine had a load average of
25 to 40 on 32 cores and compilation had not settled, so differences under 20% mean nothing. Each row is affected by the one change that it names. The last build also has a new segment format.

| Search | 0.1.0 | Before | After | Change |
|---|---|---|---|---|
| Phrase | 40–42 | 40–50 | 4.8–7.3 | `PhraseMatches` |
| Phrase and range, with a histogram | 34–43 | 35–46 | 8.2–13 | `PhraseMatches` |
| Histogram | 16–19 | 17–22 | 5.5–9.9 | `BlockHistograms`, and consecutive matches are recorded as a range |
| `*ab12*` and range, repeated | 415–449 (one cluster) | 426–435 (one cluster) | 15–23 | `CachedPatternQuery` |
| Random phrase of three common words | 20–25 | 21–27 | 19–26 | Rarely repeated |
| Random infix wildcard | 388–493 (one cluster) | 416–496 (one cluster) | 463–561 | Not repeated |
| Common term | 8.7–16 | 9.0–19 | 8.7–14 | None |
| Newest 500 | 13–18 | 13–23 | 13–16 | None |
| `terms` of errors | 15–20 | 15–29 | 13–19 | None |
| Percentiles | 204–280 | 129–170 | 130–153 | None; the new sketch is faster |

The random wildcard looked 12% slower, so the last build was timed with and without `CachedPatternQuery` back to back: 427–469 against 416–471. The cache is not the cause.
The resolution of types on the coordinator does not show in the profile, and the length checks of mapped segments take 1 to 2% of it.

During ingest the profile fell from 4,786 to 3,139 samples, in one run each and before the pattern cache, which those searches do not use. The whole node's CPU per document was not compared: it varied more than this gain.

## Wrong guesses

- The first profile, of a node that had run for 40 s, showed phrases at 14% and most time in the setup of each shard. That was interpreted code.
- The key of a pattern was first Lucene's query. Its hash code depends only on the automaton's size, and each marker would have retained kilobytes. The key is now a SHA-256 digest of the transitions.

## What remains

| Share of the 3,139 samples | Work | Possible change |
|---|---|---|
| 13% | Terms aggregation: reading, hashing and sorting the same 200 or so terms per segment and shard | Merge in term order, without tree maps |
| 12% | Seeking query terms in each segment | Fewer small segments; term statistics in the cached phrase |
| 9% | Sorting and encoding each shard's hits | Visit the newest shards first, so that the others return few |
| 7% | Turning a filter into a bit set through arrays of documents | Copy Lucene's window of bits |
| 6% | Scoring a common term | Exact maximum scores per segment |
| 6% | Parsing the request on each node | |

Phrases with `slop`, histograms with sub-aggregations, and `terms` and term range queries are not cached. The cache has no metric, and entries of merged segments stay until they are evicted or expire.
