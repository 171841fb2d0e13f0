# Deferred sub-aggregations at any depth

[431](431-deferred-sub-aggregations.md) deferred sub-aggregations only under a top-level `terms`. Under any other bucket aggregation, `terms` on a unique field still kept state for every value.

## Options

| Option | Verdict |
|---|---|
| Record the document and bucket of each deferred match, and replay those | Not built. It takes 8 bytes per match, which for few buckets and many documents is more than the state that it saves. |
| Defer by the key's number, as at the top level | Not built. Each of 1,000 parents would keep 1,024 states. |
| Further passes over the segments' matches, from the top | Chosen. It keeps one bit per document. |

After each pass, the highest aggregator with deferred buckets selects its first `shard_size` per parent, and gives those their documents in the next pass. Its ancestors then only
forward documents, and only to the sub-aggregators that asked. `ChildBuckets` gives state at once to the first 1,024 buckets and to the first `shard_size` of each parent,
so an aggregation that returns all its buckets needs no second pass. Each bucket receives its documents in one pass, in the same order as before.

## Measurements

`DeferredSubAggregationTest` runs six sub-aggregations under 40,000 unique values within 10 MB, below `terms`, `histogram`, `range`, `filters` and `composite`, and checks three deferring levels against filters.

It saves memory and no CPU. For `avg` under 200 services and 1,000 hosts, on 2,000,000 documents, the search takes 450 to 630 ms, as in 0.1.0,
although other aggregations became faster by 50 ms ([581](581-search-kinds-on-the-new-formats.md)).

## Limits

`terms` ordered by a sub-aggregation needs state for every value. `multi_terms` keeps it too, for its at most 65,536 combinations: it is exact, so no shard knows which buckets
will be returned. Deferring there needs either approximate counts or a second request to every shard.

## The port to 0.4.0

Reading the code found three defects, of which the first came from merging without a conflict.

- The second pass gave the ordinal of `missing` to `getKey`, which had come to take an index of the batch.
- `auto_date_histogram` did not forward later passes, so the deferred buckets of a `terms` below it had empty sub-aggregations.
- A sibling pipeline such as `max_bucket` took `auto_date_histogram` for a metric.

`DeferredSubAggregationTest` and `AutoDateHistogramTest` cover them. `MixedReleaseAggregationIT` requires the answer of 0.3.0 through a coordinator of each release.
