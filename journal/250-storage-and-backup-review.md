# Review of storage, backup and the operator's commands

A model that wrote none of the code read storage, snapshots, the CLI and the administrative endpoints, and reproduced and fixed two data losses and one wrong answer.

## Fixed

| Defect | Cause | Fix | Test |
|---|---|---|---|
| A salvage of a last copy lacked the acknowledged writes that were only in the WAL. | If `wal/control` was damaged, the start deleted the whole log. If the log ended before a manifest's position, the start released all its files. | `control` is rebuilt from the log files, whose frame headers reveal the salt. A short log keeps its files as retained. Every copy is still marked corrupt. | `CopySalvageTest.startKeepsLog*` |
| After a whole cluster returned to an old machine image, its next snapshot reported `SUCCESS`, and restored the lost writes in place of new ones. | The cluster, index and history ids were unchanged, so the snapshot extended the old increments, although their sequence numbers had been assigned again. A clone that shares the repository has the same effect. | An increment records the request id of its last operation, and is reused only if the copy's history ends with that operation there. | `SnapshotIT.clusterFromAnOldImage*` |
| With two of three nodes killed, `seqstore status` printed `green: 6 of 6 copies in sync` and exited 0. | The overview used the node's own metadata, which cannot change without a quorum. | It confirms the metadata, as `_cluster/health` does. `status --watch` waits through a 503 or a refused connection, because the restart procedure points it at a restarting node. | `StatusCommandIT` |

For the WAL, the other option was to move the directory aside. Nothing would have deleted it, and the salvage would have needed
a second way to find its input. For snapshots, a digest of the whole history would be a stronger check, but would read the
whole shard for each increment.

## Suspected, and not defects

- A term that rises while a file copy is installed would be lost by `installFiles`. `OpenCopy` handles no event during an installation.
- A restored index keeps its lifecycle dates, so it might expire at once. Its age starts at the later of these and its creation.
- An id with an unpaired surrogate would alias `?` in UTF-8, and an empty id would index an empty key. Both get a 400.
- `DELETE /,` and `DELETE /_data_stream/,` might resolve to all indices. They delete nothing.

## Format versions

Raft log entries had no version, and now have one. Each other file type has its own version instead of sharing a constant.
With the version raised and the checksum corrected in `control`, `manifest`, `node.name`, `node.incarnation`,
`cluster.witness` or the Raft snapshots, a single node stopped with the file's name and kept its copy. The controller, however,
first handled the Raft snapshot as corruption, which with several voters sets the directory aside. An unknown version now has its
own exception, which stops the start. The JSON of a backup takes its keys from Java record names, so a stored repository
now guards against a rename.

## Structure

The controller's `StateFile` repeated the storage module's framing and atomic replacement, and the allocation endpoints had their
own `JsonFields`. Both now use the shared class. Storage had a second `CopyLog` and a second `CopyStatistics`, now `LoggedState`
and `HistoryStatistics`. A scan of all identifiers and imports found no unused production method, class or constant, and no
package cycle. Left as it is: two records named `StoredOperation`, and "snapshot" for both a backup and the files of a file copy.
