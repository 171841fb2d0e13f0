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

## Port to 0.4.0

The work above was based on 0.2.0. The port gates pipelines and their two settings by feature level 3, and changed this:

| Fault or conflict | Change |
|---|---|
| A disconnected client's items kept the threads busy until the timeout. | The connection is checked before each item. |
| After an item was refused with 429, a later delete of the same id was applied, so the client's retry revived the document. | All later items of the request are refused too. |
| Pipelines could use the whole `timeout`, and leave none to the shards. | They get half of it, and always process one document. |
| A failed item lost its source, but the node now resends the refused items of a held bulk. | The item keeps its source, and a processed one is marked. |
| Every target was resolved again after a change of `_index`. | Only the new ones are. They keep `require_alias` and `require_data_stream`. |
| An output could be nested 900 levels deep, where clients may store 100. | The output passes `JsonValidator`. |
| Outputs stayed reserved across the slices of a large bulk, and the excess got 413, which shippers discard. | They are released with their slice, and the excess gets 429. |
| Joni's backtracking entries, one per character of `.*`, were not reserved. | 48 bytes per character are, estimated from the size of an entry. Nested repetitions can need more. |
| A missing pipeline blocked a pipeline thread for up to 5 s per name. | One asynchronous request for the metadata precedes the items. |
| The pipeline of `logs@settings` parsed and rewrote every document, and refused duplicate keys. | A document that has `@timestamp` is only scanned up to that key. |
| A date without a year was a year off around 1 January. | December and January count as adjacent. |

**Pinned bulks.** `write_index` promises one index, so that a resend meets the ids of the first attempt. Applying the pin to the chosen index would answer 412, and the client
would alternate between two pins forever. Exempting that index would duplicate the document if its name is an alias or depends on the time. The item gets a 400 that names the conflict.

**Cost without a pipeline.** One check per target, and 8 bytes per item. With bulks of 5,000 lines, the threads that parse them took 0.425, 0.405 and 0.420 µs per document before the port,
and 0.485, 0.435 and 0.420 µs after it, in alternating runs of 2 million documents on a loaded machine. The unchanged indexing thread differed as much: 0.165, 0.160 and 0.150 against 0.200, 0.190 and 0.155 µs.
