# Review of the query and fetch code

Three kinds of search could crash a 256 MB node, a scroll could skip a page, and about twenty edge cases were ignored or answered differently; these are fixed.

The code was read, then about 750 edge-case requests went to both seqstore and OpenSearch 3.5: every field type against every kind of query, sort,
aggregation and fetch option. Expensive requests went to three nodes with 256 MB heaps and one shard of 1,000,000 documents.

## Memory and cancellation

| Request | Before | Cause | After |
|---|---|---|---|
| Three searches of 4,000 keyword ranges | The node exited | Lucene keeps 16 cursors and a bit set of the segment per multi-term clause. | 429. Terms are charged as they match; charging each clause in advance would refuse a prefix over 1,000 fields. |
| Scrolls with pages of 10,000 hits | The node exited after 71 | A context kept its last hits after their reservation was released. | 87 were open when the run was stopped. |
| 20 long `include` patterns | The coordinator exited | Each was compiled to a transition table while parsing. | 200 in 0.3 s, without a table. |
| 100 clients that do not read their response | 11 got 503, in 82 s | The reservation ended before the response was written. | 92 get 429, in 9 s. |
| A sloppy phrase of 4,000 equal terms | No answer in 15 s | Lucene's matcher is quadratic per document. | 400 above 64 terms. |

## Wrong answers

- A scroll advanced before its page was rendered. If rendering got a 429, which several clients retry, the page was lost. `SearchMemoryIT` covers it.
- Terms under `NOT` or `-` in a query string were highlighted, because terms were recorded while parsing. They now come from a visitor of the finished query.
- Highlighting analyzed values with the search analyzer.
- `include` and `exclude` compared formatted strings, so they missed dates and formatted numbers.
- `fields` ignored normalizers, `scaled_float` rounding and the boolean `""`.
- `exists` on an unindexed type, and `range` on `_id` or `_index`, matched nothing. They now get 400, as do options that had no effect, such as
  `fuzziness` on a phrase or a number, `slop` on `match` and `format` on a keyword.

## Not copied from OpenSearch

- `composite` counts one document twice if two of its numbers have the same key: `[1.9, 7]` with an interval of 100, or `[1, 7, 7]` as terms.
- At seed 160, `composite` with `missing_bucket` and `after` counted 10 documents in its first bucket. Replaying the bulks in a script gave seqstore's 15.
- A quoted date in a query string ignores `time_zone`.
- `exists` does not match an empty text, and `missing` on an object counts every document.

## Scroll retries

The first fix rewound only after a failure to render. A page was still lost if `filter_path` got a 429, if the forwarded response was lost, or if the
client's connection failed.

| Option | Outcome |
|---|---|
| A page index in every id | Retries are safe, but a client that keeps sending its first id loops for ever. |
| One id, and a rewind after each failure that a node observes | A response that is lost after a successful socket write skips its page. |
| Both: later ids name their page, and the first id advances unless a loss was reported | Chosen. `ScrollRetryIT` covers it. |

A retry of the first id after an unobserved loss cannot be told from a request for the next page. It is detected only if the client then sends a later id.

## Evicted `composite` buckets

Descending order over 60,000 ascending keys exceeded a 10 MB budget with a `size` of 3, because sub-aggregators keep the state of evicted buckets.
Reusing bucket numbers would need a reset in every aggregator. Instead, after 1,024 evictions each segment is read twice: first to select keys, then to
fill their buckets. The cache of a segment's terms also grew per key, and is now limited to 2 MB.
