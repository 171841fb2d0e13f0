# Exact usage

Each copy counts the index operations and source bytes that become stable, as it counts live documents. The counts are exact or unknown.

| Option | Outcome |
|---|---|
| Count on the coordinator or the primary | Rejected. A failover loses the count, or counts a retry twice. |
| Sum the stored batches on request | Rejected. Compaction drops operations, and it reads the whole history. |
| A sum in the header of each batch | Not needed. A column block states its source bytes, and slicing would have to maintain the sum. |
| A counter in `StableHistory`, stored in the manifest and in the descriptor of a file copy | Chosen. Stable history is equal on all copies and never rolled back, and recovery replays the log from the manifest. |

`getRawBytes` was the first guess, and is wrong twice: a row block's length includes the lengths of its sources, and a batch can carry the sources of refused items, which
a slice on another copy drops. `ReceivedCounts` therefore decodes row blocks, and batches with more sources than operations. That cost was not measured; it falls on small bulks and on those with conflicts.

The fields trail the manifest at every feature level. Release 0.3.0 ignores them, and drops them when it rewrites the file, which makes the counts unknown and not wrong.
An index from an earlier release stays unknown, since its copies would begin to count at different operations; the next backing index is exact.

Search CPU is a counter of each process, so it is not fit for billing. The usage of a deleted index is gone, so a biller reads it per index.

**Test.** `CopyModel` checks the counts wherever the storage tests verify a history, as after crashes, compaction and file copies. `UsageIT` checks the API across a failover under load, the replacement of every disk and a full restart.
