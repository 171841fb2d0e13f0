# What the comparison with OpenSearch found

Random requests exposed ten faults or deviations in seqstore, all fixed, and several faults in OpenSearch 3.5 that the generator now avoids.

The first run differed in 12 of 1,200 queries, 115 of 1,200 aggregations, 51 of 1,200 highlights and all 150 scored searches.

## Fixed in seqstore

| Difference | Cause |
|---|---|
| A November date fell into the year bucket 1979 in Europe/Berlin | Rounding across two zone transitions restarted from a wrong instant, once per year with daylight saving time. The unit test covered only days. |
| `typed_keys` said `sterms` for a numeric field inside an empty bucket | Empty buckets were created on the coordinator, which does not know dynamic types. Shards now send them. |
| Gap buckets listed terms with `min_doc_count` 0 | Introduced by the previous fix. |
| `sum_other_doc_count` included buckets below `min_doc_count` | |
| `missing` was rounded to float precision | |
| Ordering by `min` or `max` put buckets without values last | They count as infinite. |
| A sloppy phrase highlighted its terms everywhere | Positions were ignored. |
| Source filtering kept array elements that it had emptied | |
| The sort value of a missing boolean was a long extreme | It is an int extreme. |
| `max_score` was null when `_score` was the first of several sort keys | |

## Not copied from OpenSearch

- `time_zone` shifts a range bound given in epoch milliseconds.
- `missing` counts 0 documents if its only sub-aggregation is on an unmapped field. Without the sub-aggregation it counted 79, as seqstore does.
- A date histogram inside an empty bucket applies `offset` to `extended_bounds` twice.
- `terms` with `min_doc_count` 0 lists the `missing` key although every live document has a value. Deleting one of two documents is enough: its
  tombstone has no fields.
- `search_after` with `track_total_hits: false` omits some documents that lack the sort field (seeds 11 and 13). Sorting the generated documents
  in a script gave seqstore's hits. The test sends such a request to OpenSearch with counting on.
- An ascending sort on `date_nanos` with `missing: _first` got no response within 20 s.
- `range` buckets on a float field use unrounded bounds, and so disagree with a `range` query. seqstore rounds in both.

Two differences remain by design and are not compared: deleting an absent document does not advance `_version`, and a sloppy phrase that matches in
several ways can be highlighted differently.

## A failure that looked like a race

The aggregation comparison failed in CI and passed on a development machine. The suspects were segment layout, merge order and summation order. None
was the cause: CI had tested an older commit, whose generator still produced the double offset, and a rerun of that commit failed in 2 of 1,200 requests.
For months shifted by -20 minutes, OpenSearch returned keys at 23:20 and seqstore at 23:40.

The first workaround had removed `offset` from every nested histogram, which lost coverage and changed all later random requests. The generator now
produces the original requests, and empties only the `extended_bounds` of a nested histogram with an offset. A test with fixed keys covers that case.

Trying more seeds found the tombstone difference at seed 6. It can depend on when OpenSearch merges, so each index now has a live document without
values. At seed 8, OpenSearch threw `ArrayIndexOutOfBoundsException` in its rewrite of a date histogram to range filters, which is now switched off.
As a precaution, it also runs without periodic refreshes, concurrent segment search and the circuit breaker that measures the real heap.

## Wrong guess

The first design failed a search when one shard could not parse a value or lacked a sort field. Dynamic fields live in each shard's catalog, so the outcome
would have depended on routing. Shards now report such errors, and the coordinator raises one only if no shard could use the field.
