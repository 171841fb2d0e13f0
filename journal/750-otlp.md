# OTLP as a transcoder in front of the bulk path

A node rewrites each record as a JSON document and hands slices of them to the bulk path. Privileges, pipelines, rate limits, memory limits and
held resends are therefore those of `_bulk`.

## Decisions

| Question | Chosen | Other options |
|---|---|---|
| Decoding | One decoder over two pull readers, protobuf's `CodedInputStream` and Jackson's parser. Strings are copied as bytes, and a resource and a scope are rendered once. | Generated classes build an object tree whose size the request's memory charge cannot know, and their JSON parser reads ids as Base64, where OTLP has hexadecimal. Not measured. |
| Output | JSON documents | Columns would save the second parse, but pipelines and `_source` need the document. Not built. |
| Short names | Aliases and pass-through objects in a built-in template | Copies such as `message` would store each body twice, and would be absent from documents that the Collector sends through `_bulk`. |
| A transient failure of some records | 503 for the request, after the node's own resends | An exporter never retries a partial success, so those records would be lost. The cost is a duplicate of the others. |
| Ids | Generated | A hash of the record would make a retry idempotent, but would drop equal lines and cost a lookup for each record. |

## CPU

µs per record for the whole write, on three nodes with three copies that shared two cores, at a load average above 40. `scripts/measure-otlp` sends the same
documents in all three forms, alternately. The rounds after warm-up:

| Input | Protobuf | JSON | Bulk | Protobuf to bulk | JSON to bulk |
|---|---|---|---|---|---|
| Reference corpus, 512 per request, 8 rounds of three builds | 13.3 to 19.0 | 17.4 to 22.1 | 12.5 to 15.7 | 1.01 to 1.41 | 1.24 to 1.62 |
| Container logs, 512 per request, 3 rounds | 15.7 to 16.4 | 17.5 to 19.2 | 14.1 to 15.1 | 1.04 to 1.13 | 1.16 to 1.36 |
| One record per request, 3 rounds | 501 to 523 | 512 to 590 | 468 to 554 | 0.92 to 1.12 | 1.00 to 1.26 |

The goal was 1.5. JSON exceeded it in two of the eight rounds. The lookup of field names takes about 8% of reading JSON.
