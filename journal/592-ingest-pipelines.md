# Ingest pipelines

| Question | Options | Choice |
|---|---|---|
| When a pipeline runs | Before the target is resolved, as in Elasticsearch; or after | After. The writer is authorized first, and the pipeline comes from the index that takes the write, not from a guess at its templates. The cost is an empty first index when every document is redirected. |
| The regular expression engine | `java.util.regex` with a counting `CharSequence`; RE2/J; Joni | Joni, the only one built. The first overflows the stack on long lines and can backtrack without reading a character. RE2/J lacks the atomic groups and look-behind of the standard patterns. |
| Conditions | Refuse `if` as a script; or parse a subset | A subset without loops. `drop` is useless without it. |
| Threads | The write workers; or a pool of their own | Their own, in slices of 5 ms, so that a bulk without a pipeline never waits for a pattern. |

`PipelineDifferentialIT` has 32 pipelines. One differed at first: with `timezone` set, OpenSearch 3.5 ignores the offset in `10:00:00 -0700` and reads the time in that zone. seqstore keeps the
instant that the text states, and the row now uses a zone with the same offset.

A key from `kv`, `dissect` or `json` could have been `_index`, and so let a log line choose its index. Such keys always go to the source.

## Timings

One node with `node.processors=2` and no replicas, through HTTP, on a 32-core machine with a load average of 33. Medians in ms; a single document took 3.5 to 5.6 ms with any pipeline or none.

| Bulk of 5,000 access-log lines | ms |
|---|---|
| No pipeline | 18 |
| `set`, `rename`, `lowercase`, `remove` | 30 |
| `json` | 30 |
| `kv`, four pairs | 40 |
| `dissect`, `date`, `convert` | 50 |
| `grok` with `COMBINEDAPACHELOG` | 60 |
