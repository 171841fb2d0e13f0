# Pipeline aggregations run on rendered JSON

Dashboards and alerts need `derivative`, `bucket_script` and their relatives.

| Option | Cost |
|---|---|
| A hook in each bucket aggregation, on its result objects | Six result classes with different keys, and gap buckets that exist only while rendering |
| **Render, parse, edit the tree** | Chosen. One walk serves every parent. A request with a pipeline is charged 12 bytes of heap per byte of its aggregations; others pay nothing. |

Scripts use Lucene's expressions module. It has no loops or calls into the JVM, so a script cannot stall a node, and the arithmetic and conditions that Grafana and alert rules generate
are valid in it. The difference from Painless is that integer literals divide as doubles.

The comparison with OpenSearch corrected two guesses: `stdDev` of an empty window is null, not 0, and `bucket_sort` skips a gap only if the bucket has none of its sort values.

Three other requests reuse existing mechanisms:

- `multi_terms` is a `composite` of up to 65,536 combinations, ordered on the coordinator. It is exact, and refuses where Elasticsearch approximates.
- `terminate_after` finds the first excess match of a shard and adds a filter on the sequence number, so hits, counts and aggregations agree without a stop condition in each collector.
- `collapse` appends its field as a hidden sort key. Its merge drops hits from the middle of a node's list, so the fetch request now names each hit instead of a range.
