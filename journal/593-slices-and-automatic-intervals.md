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

## The port to release 0.4.0

The figures above are from before the port, which also took the traces, the slow log and `_tasks`.

| First version | Problem | Now |
|---|---|---|
| Data nodes ignored the key `slice` | A data node of 0.3.0 refuses it, and any other caller of the parser would silently drop it. | The coordinator removes it from the body. It needs feature level 3. |
| A slice of a point in time reached only the nodes of its shards | Reading the slices one after the other let the other views expire. | The other nodes get `RENEW_POINT_IN_TIME`. |
| Responses started with a `NodeTiming` | A coordinator of 0.3.0 would read it as shard failures. | It follows the rendered hits, after an empty hit as a marker. The receiver's release in the metadata cannot tell whether it is there, because a node can just have been rolled back. |
| The primary reported how long it held a write | It changed a message on the write path. | The coordinator times its last attempt. |
| Thresholds were validated in `IndexSettings` | That would refuse other updates of an index with a stored invalid threshold. | Only new input is checked, and a misspelled threshold gets a 400. |
| The slow log wrote the body as JSON | JSON leaves U+2028 and the C1 controls unescaped. | They become `?`. |

A slice consists of whole shards, so more slices than shards gain nothing. Hedges and fair scheduling were not ported.

**Cost for a bulk.** A loop that records the five spans, registers the task, checks the slow log and formats the header took 0.7 to 1.8 µs per request in five rounds, on one core of a machine
with a load average of 28. The header has about 135 bytes. Nothing is done per item. Throughput was not measured.
