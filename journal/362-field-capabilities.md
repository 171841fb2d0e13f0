# `_field_caps` and `_mapping` over many indices

Equal fields are one object in the whole process, `_field_caps` keeps a bit set of indices per distinct field, and a response is measured before it is allocated.

## Problem

Every shard sent its field list, and the coordinator built a catalog per index and a set of index names per field. With 500 indices of 480 fields, a node with 512 MB ran out of memory.

## Changes

| Change | Why |
|---|---|
| Shards return only a metadata version | The fields are in the metadata ([360](360-one-type-per-index.md)). The shards must still be asked, because acknowledged writes may be unindexed. |
| A catalog is a sorted list of interned fields, without a map | 4 KB per index, where maps would take an estimated 300 KB. |
| The JSON is written twice, first only to count and reserve its bytes | The earlier tree, string and byte array took three times the response. Streaming would avoid the second pass, but the HTTP layer sends whole bodies. |
| The commit of a search index records which segments were verified against the catalog | Added after the first `_field_caps` following a restart took 6.6 s, reading every field directory. It now takes 1.5 s, with a cold JVM. |

## Measurements

Each index has a random 98% of the shared fields and three of its own; half are text with `.keyword`. Three processors per node, on a busy machine.

| | 500 indices of 480 fields, one node, 512 MB | 2,000 of 1,000, two nodes, 2 GB |
|---|---|---|
| `_field_caps?fields=*`, first after `_refresh` | 0.18 s | 0.70 s |
| Later ones | 0.06-0.10 s | 0.20-0.34 s |
| Four at once | 0.10-0.12 s; 0.1.0: `OutOfMemoryError` | 0.24-0.36 s |
| `_mapping` | 15 MB in 1.3 s | 124 MB in 10-17 s |
| With `include_unmapped` | 15 MB in 0.4 s | 429 after 1.4 s: more than 215 MB |
| Live heap of a node afterwards | | 62 MB |

The `_refresh` that first indexed and decided all 2 million fields took 20 s; a `_field_caps` that comes first waits as long. `_mapping` is slow because no two of these
indices are equal, so each is rendered twice.
