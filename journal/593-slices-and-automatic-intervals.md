# Slices, automatic intervals and queries on all fields

| Feature | Rejected | Chosen |
|---|---|---|
| `slice` | By `_seq_no` modulo the count: a document that is updated between the openings of two slices could be in both or neither. By a hash of `_id`: it reads every id from the history. | By shard. The first version renumbered the shards of a point in time and returned duplicates, which `SlicedSearchIT` found. |
| `auto_date_histogram` | A first search for the minimum and maximum, which costs a second fan-out. Buckets of one second everywhere, which are unbounded. | Each segment uses the unit for its own matches. That needs whole segments, so it is refused below another aggregation. |
| A query on `*` | A higher clause limit: ECS times a dozen words is over 20,000 clauses per shard. | Fields without values in the shard are skipped. |

Medians in ms through HTTP, on one node of a machine with a load average of 33, which hides any difference below about 10 ms:

| | 100 documents | 500,000 |
|---|---|---|
| `date_histogram`, for comparison | 10 | 7 |
| `auto_date_histogram` | 11 | 12 |
| `derivative` over buckets of 1 s | 9 | 11 |
| `_field_caps` with `index_filter` | 20 | 14 |
| First page of a slice, 1,000 hits | 7 | 40 |
| Opening a point in time and one sorted search | 17 | 14 |
| `_terms_enum` | 15 | 14 |
