# One batch encoding for wire, log and segments

Sources are compressed once on the coordinating node in 32 KiB zstd blocks, and per-operation metadata is stored as residuals from a line, so a batch of generated ids has no metadata per document.

## Problem

The primary rejects some items (conflicts) and rewrites others (updates) after the coordinator has compressed them.
Compressing on the shard's thread would limit a hot shard to one core.

## Options

These were compared on paper; only the chosen one was built.

| Option | Reason |
|---|---|
| Compress on the primary, after version resolution | Sends 500 bytes per document to the primary instead of 130, and serializes about 1 µs per document. |
| Rows of variable-length integers | Smallest for client ids, but a get must decode every earlier row. |
| A second format for generated ids | Two decoders on every path. |
| **Columns of `base + slope * row + residual`, with an index into unchanged blocks** | Constant-time access. All nine columns have width 0 for generated ids. A rejected item leaves an unreferenced source in its block. |

The block size started at 64 KiB, which was a wrong guess: decompression was 90% of an uncached get. On generated logs:

| Block | Bytes per document | Decompression per block |
|---|---|---|
| 64 KiB | 123 | 69–80 µs |
| **32 KiB** | 129 | 36–42 µs |
| 16 KiB | 138 | 20–24 µs |

## Generated ids

A generated id is the request id and the item index, so one lookup serves both retry detection and gets. Routing by prefix
would send sequential client ids of the same length, such as `order-00000000000000001`, to one shard in runs of thousands.
Twelve check bits in the prefix reduce that to one prefix in 4,096, and such ids are still handled correctly.
