# Flattened keys and fields past the limit

Both go into a fixed set of segment fields, in which a term is a 12-byte hash of the path and kind, followed by the value.

## Problem

Each flattened key was a dynamic field, with a builder, a directory entry and a catalog entry. After 1,000 keys nothing more was indexed, not even a later `message`.

## Options

The rejected ones were not built.

| Option | Verdict |
|---|---|
| Raise or remove the limit | Rejected: heap and metadata grow with each key. |
| Scan `_source` for such paths | Rejected: a full scan for each query. |
| `path \0 value`, as in Elasticsearch's `flattened` | Rejected: text repeats the path, of up to 1,024 characters, for each token, so one document could take gigabytes. A path can also contain the separator. |
| A fixed-length hash as the prefix, and one dictionary of the paths | Chosen. The dictionary serves `exists` on objects, field patterns, and the search for unsettled segments ([360](360-one-type-per-index.md)). |

The prefix is ASCII, so the existing automata and the text builder work unchanged. 56 bits would have kept more terms inline in the term table, but collide among 100 million paths.

A path past the limit has no type, so each value is indexed under its own: text with positions, `.keyword`, and numbers as sortable terms. Which kinds a shard holds
depends on routing, so an aggregation could not be the same on every shard count. It gets a 400 that names the limit. A query on all fields would expand to millions of clauses, so it read one
more text field that had all such values, until [analyzer-3](analyzer-3-terms-of-different-untyped-paths.md).

## Measurements

300,000 documents with 20 flattened keys of 50 values each, one node, the last three of four runs, on a busy machine:

| | 0.1.0 | Now |
|---|---|---|
| Process CPU from bulk to refresh, µs per document | 12.8-17.5 | 13.2-16.2 |
| `terms` on one key, best of five | 8-10 ms | 44-65 ms |

The aggregation is five times slower, because it reads all 20 ordinals of each document instead of one dense column. Counting from the postings of the key's
terms would avoid that, and was not built. `FieldTypesIT` indexes 1,000,000 distinct keys, and as many paths past the limit, on heaps of 384 MB.
