# Search CPU: patterns, frequent terms and tails

The geometric mean of `scripts/measure-searches` is 1.5 to 1.7 times below release 0.3.0 on the reference corpus, and 1.15 to 1.2 times on container logs. A search of 45 shards during ingest takes 10 to 20% less CPU than before.
**The target of 2 times is missed,** and a rare token, a trace id and patterns of digits remain slower than in 0.3.0.

## Measurements

3M documents; ms of CPU, the median of three runs. Both builds ran at the same time on the same four cores, at load averages of 50 to 120, so one kind varies by a third. All digests were equal.

| 0.3.0; now | Reference | Container logs |
|---|---|---|
| Substring | 462; 40 | 210; 26 |
| Regular expression | 431; 68 | 200; 39 |
| High-cardinality terms; a number on container logs | 136; 27 | 364; 325 |
| Percentiles | 1,304; 279 | 376; 255 |
| Phrase count | 17.8; 14.8 | 9.4; 9.6 |
| Newest 100 of a common token | 14.3; 13.6 | 5.6; 7.1 |
| Newest 500 | 12.2; 12.2 | 8.4; 9.6 |
| Filter histogram | 13.0; 12.5 | 6.8; 8.4 |
| Terms | 5.8; 6.4 | 2.4; 3.1 |
| Count of a common token | 4.3; 5.1 | 2.0; 2.5 |
| Count of all | 2.4; 3.0 | 1.5; 1.8 |
| Rare token | 7.3; 10.7 | 3.2; 6.3 |
| Trace id | 3.4; 6.3 | |
| Get | 1.4; 1.7 | 1.3; 1.1 |
| Ratio of the geometric means, in each run | 1.67, 1.53, 1.62 | 1.18, 1.17, 1.15 |

Before these changes, one run of thirteen kinds on the reference corpus gave 1.2. The builds also differ by the changes of entries 810 and 811.

| `seqstore bench`, one run each; ms of the search threads per search | Before | After |
|---|---|---|
| 45 shards, 25,000 documents/s, 30 searches/s, one run after the other, without the fingerprints | 10.6 | 9.4 |
| 45 shards without replicas, 70,000 documents/s, 10 searches/s, both at once on saturated cores | 17.8 | 14.4 |
| 150 shards, mixed documents, 2 searches/s, new JVMs, both at once | 62 | 57 |

## Changes

The load varied too much to time each by itself. A share is that of the search threads' samples in the first row above, unless another is named.

| Change | Effect |
|---|---|
| A shard finds its most frequent terms from the counts of each segment, and decodes only the leading ones. It merges the dictionaries if the counts are not skewed. | 69 ms to 41 with a heap and four times `shard_size` per segment, and to 23–34 with a histogram and two times. No cache. |
| A node compiles and analyzes a pattern once per search. **A cache** of trigrams per term block serves all later patterns on the field. | Substring: 70 ms to 30 for the two. Reading terms was 42% of it, and compiling and analyzing about 20%. The script's three unmeasured requests load the cache. |
| The postings of a sole term or phrase are scored in batches. | The scoring loop: 10.8% to 3.6% |
| A tail keeps one byte of a hash per id and token, and a scan tests eight at a time. | Testing tokens: 7.3% to 4.7%, in runs of 25 and 10 searches/s, of which the second favors scans. The rest of a scan is per match. |
| A segment that a time range covers is searched without it. A pure range is matched by blocks. | Finding matches: 7.3% to 6.2%, before the second part |
| Candidates for top hits are sorted as numbers. | 3.4% to 2.4% |
| A sorted search skips a segment that cannot compete before it looks up terms, and a column's headers are verified on use. | Not measured. Both save work per segment, and these shards had about six. |
| A job's successor takes its thread; views of typed segments read no page; first requests bypass the cache; a fetch spells single dictionary entries; phrases decode positions last. | Each was 1 to 6% of a profile before, and is within the noise of a whole search. |
| A view is renewed early enough for the slowest recent renewal of its node, not of its shard. | Only a unit test shows it. On one machine 1 of 120 searches waited for a view, with either rule. |

## What failed

- **Reading segments through a `ByteBuffer`.** The merge of dictionaries went from 81 to 54 ms in one unpaired run. The build forbids `asByteBuffer` (entry 332), so it was dropped.
- **Recording only present keys in `JsonFields`.** Callers put defaults into the object that is being read, so a legacy template without `order` got a 400. It was reverted.
- **The wrong guess that half of a search is setup that shards could share.** Building queries, sort columns and aggregators is about 12%. Most of what `createWeight` takes is the scan of tails for term statistics.

## What stands in the way

- **The profile is flat.** No method has over 4% of a search of 45 shards, and 90% of the samples are in fully compiled code. Parsing a language tag took 5 µs, which suggests cold processor caches.
- **Eight kinds cost less than five counts of all documents.** Of such a count, 63% is outside the search threads: sockets, HTTP and thread wake-ups, as in 0.3.0.
- **A hashed token or id decodes a page of the sources,** and at first its directory and templates: 48% of a rare token. Over two thirds of its samples were not fully compiled, since the script's warm-up index has no hashes.
- **`*4711*` takes 2.5 s for 0.34 s in 0.3.0,** unchanged. Decoding symbols is 39% of the scan (entry 701). The first sort or aggregation on a hashed keyword still restores it.
- **Phrases on terms with both templates and postings** check one document at a time: 23% of the run with 150 shards. Matching the documents without such templates by blocks is untried.
- **Terms of a number with a million values** hash each value. Sorting them is untried.
- A cache of whole shard results would answer three of the six kinds of `bench`, whose bodies repeat, but no search with a moving time range. It was not built.
