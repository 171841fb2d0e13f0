# Why the differential test missed results that depend on shards

Release 0.1.0 passed 6,500 random requests against OpenSearch, on three shards and three nodes, and still gave wrong counts with status 200.
The requests were varied; the documents were not.

| The test had | So it could not see |
|---|---|
| One JSON type per field | Shards that choose different dynamic types |
| Every field in five of six documents | A shard without the field, which guessed the type of `missing` and of sort values |
| One index per request | An index whose field is unusable, which was left out without a failure |
| `uid` as the last key of every sort | That `_doc` is not unique |
| 1,750 documents per index, below the exact limit of percentiles | Every line of the t-digest code |
| Values that the author's parser was written for | Padded numbers, zone ids, week dates |

Journal 061 called it a wrong guess to fail a search when one shard cannot use a field, and made such errors count only if no shard could. That rule
hid the omitted index.

## What was added

The old generators now also run on indices with seven shards whose values change type, on sparse ones, and on three indices with different mappings, and every
node answers each request. `ShardCountIndependenceIT` compares seqstore with itself, so it can include what OpenSearch refuses: values that fit no coercion, and
indices that lack a field or map it as another number.

Against the server of 0.1.0, with seed 1:

| Test | Differences |
|---|---|
| Queries | 101 |
| Aggregations | 281 |
| Composite buckets and bucket details | 107 |
| Sorts | 325 |
| Highlights | 26 |
| Flattened keys | 31 of 60 |
| Paging, shard failures | Both fail |
| One shard against several | 221 of 600; paging fails too |

The wider test does not find the 500 of `percentiles`. Three versions of it passed on 0.1.0: with 30,000 values, with 8,000, and with 1,200 buckets of 4,000 to 8,000 values.
A script against three nodes of 0.1.0 got one error in 780 requests over six data sets, and did not record its cause. The t-digest that threw is gone (journal 372).

## Found in the new code

- A nested `terms` with `min_doc_count` 0 listed only the keys of the shards that had the parent bucket. OpenSearch does the same on several shards, so only a
  comparison with one shard shows it. Each shard now lists its first keys once per search, and the coordinator fills every parent bucket.
- `fields` printed a value that fits no coercion with the oldest variant that could parse it, so the text depended on the order of writes.
- A 64-bit extreme tied with an absent value although the sort type of the search was `double`, and `search_after` repeated hits.

## Not copied from OpenSearch

- Sorting over an `integer` and a `long` index puts documents without a value at the 32-bit extreme, among the other index's values; in `top_hits` it throws `ClassCastException`.
- A `composite` over `match_all` with `after` and `missing_bucket` loses documents (seeds 101 and 103). With an `exists` query that every document matches, it gives seqstore's buckets.
- With `min_doc_count` 0 it lists the values of deleted documents.
- It ignores the second offset of `...Z+01`, adds the fraction of a negative `epoch_second`, and reads seven digits as a `basic_date`.
- It rounds `9007199254740993.5` through a double before it truncates.

## Date formats

The first run of `ValueParsingDifferentialIT` on all date formats, after the known gaps had been closed, still had 162 differences: optional seconds, lower case, `T24`, signed years, and
weeks. OpenSearch uses ISO weeks when a mapping has no locale, and 0.1.0 started them on Sunday, so `2020-53-5` was not indexed. seqstore now follows OpenSearch.

Wrong guess: the locale `en-US-u-rg-gbzzzz` says "English names, British weeks" exactly, and passed every single-threaded test. The JDK resolves that extension through one static
`Locale.Builder`, and parallel indexing threads got `ConcurrentModificationException`. `en-LI` has the same names and weeks without an extension.
