# full-log: Deleting an index frees no space on a completely full disk

**Listed** as a known issue. It is open.

**Cause.** The operations of an unflushed index are in the shared log. Releasing its files first rewrites `control`, which needs a free block.

| Attempt | Outcome |
|---|---|
| Delete the files without rewriting `control` | Failed. The next start takes the gap for lost records, and marked an idle, fully flushed copy of another index as corrupt. |
| A reserve for `control` | Not built. Any other unflushed copy still pins the files, because it cannot flush after the log has failed. The unflushed records take about `storage.wal.size` at most, and the node needs twice that to restart. |

**Test.** `FailedCopyTest.deletionOnAFullDiskReleasesTheLogFiles` is expected to fail.
