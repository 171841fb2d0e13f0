# Sub-aggregations only for returned buckets

A top-level `terms` aggregation kept sub-aggregation state for every value of a shard, so `top_hits`, `percentiles` or `cardinality` under a unique field exceeded `search.memory_limit`.

## Options

| Option | Verdict |
|---|---|
| Always count first, then collect the selected keys | Not built. It adds a pass for fields with few values, which dashboards use most. |
| Decide by the segments' ordinal counts | Not built. Numeric fields have none. |
| Collect the first 1,024 keys at once, only count the others, and revisit the matches for those that are returned | Chosen. Few values need no second pass, and each bucket still receives its documents in one pass and in the same order, so results are unchanged. |

## Measurements

The set-up is that of [430](430-segment-cache.md), on a busy machine: CPU milliseconds per request for `terms` on `user.id` over a random range, one request per pass.

| Sub-aggregation | 0.1.0 | Before | Deferred (one cluster) | And terms read in ordinal order |
|---|---|---|---|---|
| `avg` | 336–540 | 372–515 | 330–519 | 163–252 |
| `percentiles` | 473–659 | 703–997 | 647–873 | 394–602 |
| `top_hits` | Status 400 | 651–852 (one cluster) | 540–642 | 365–560 |

The guess that deferring would save most of the CPU was wrong: it saves memory. Each ordinal was translated to its term in document order, with a seek in the term dictionary.
An additional pass that finds the matching ordinals, and then reads their terms in order, gave the gain. It also removed a regression of `percentiles` in many small buckets against 0.1.0.
One such request to 0.1.0 returned status 500, which was not examined.

With 40,000 unique values, six sub-aggregations and a limit of 10 MB, `DeferredSubAggregationTest` gets status 429 without deferral, and passes with it.

## Limits

Nested `terms`, `multi_terms`, and `terms` ordered by a sub-aggregation still keep state for every value. The terms themselves still take about 32 bytes plus their length each, per shard.
