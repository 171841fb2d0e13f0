# S3 repositories and scheduled snapshots

A deletion removes the increments that no description names, so it must not overlap with a snapshot. A directory has a file lock for that, which ends only with its process. S3 has none.

## The lock

| Option | Verdict |
|---|---|
| A lock in the cluster metadata | Not built. It does not exclude a second cluster on the same repository, and still has to expire. |
| A lease alone | Not built. A coordinator that is paused past its lease would report `SUCCESS` for a snapshot whose files a deletion has taken. |
| Deleting only files older than a day | Not built. It is another timer, and a snapshot of 50 TB can take longer. |
| A lease for progress, and conditional writes for safety | Chosen. See the Javadoc of `Repository`. |

`S3RepositoryIT` pauses a coordinator, lets a deletion take over and remove its files, and resumes it: the snapshot is `FAILED`. Each acquisition repeats its conditional
write and expects a refusal, because a server that ignores the condition would otherwise fail silently.

The first reader streamed one GET per file. It was replaced before any run by ranges of 4 MiB: a restore waits for write backpressure, and the SDK repeats only whole responses.

## The schedule

A policy's due time advances when its snapshot ends, not when it starts. A claim at the start would lose the night's backup whenever its node restarts, and the user restarts nodes daily.
The price is an extra snapshot if two nodes both consider themselves the lowest.

Retention follows a success and has no schedule of its own, so a policy that keeps failing deletes nothing.

## Timings

One node and MinIO on one busy machine, one run each, in seconds. The first of each kind includes loading its classes.

| Reference documents | Snapshot: directory; S3 | Restore: directory; S3 |
|---|---|---|
| 100 | 0.32; 0.34 | 0.15; 0.12 |
| 500,000 (62 MB) | 1.2; 2.3 | 3.1; 3.1 |

A snapshot holds row batches, at 123 bytes per document. Storing sealed ranges would take about a third of that, and was not built.

## What the port changed

The sections above describe commit 3c681986, which was written against release 0.2.0. Its timings were not repeated, and its calls into sealing were left out.

| Fault of that commit on release 0.3.0 | Change |
|---|---|
| `DirectoryBlobStore` created missing parents and listed a missing directory as empty, which brings back backup-1. | Only a registration and the lock create directories. A bucket has an id too. |
| It did I/O on the caller's thread, which brings back backup-3. | `Repository` runs every call on the threads of its location. |
| A deletion removed the description first, so an interrupted one could not be repeated (retention-8). | It marks the snapshot as failed, and removes the description last. |
| Nothing kept another cluster from deleting a snapshot during its restore (backup-11). | Each restore holds a lease below the lock key of its snapshot. A deletion that starts at the same moment can still win, and the restore then fails. |
| `BlobStore` had only a stream. | It has `readRange`, on which the stream is built for both stores. |
| A failed release of the lock turned a successful snapshot into an error. | It is logged, and the lock expires. |
| Retention used the earliest of the clocks that answered, even one (clock-1), and ordered snapshots by the clock of their coordinator. | An age runs from the latest clock to the earliest of most nodes. The metadata version gives the order, so a snapshot from a clock that was ahead cannot displace newer ones. |
| A clock that was ahead set a due time that suspended the policy. | A due time more than two periods ahead counts as due. |
| The policy name was a JSON key of the description, which release 0.3.0 refuses. | It is a trailing field. Buckets and policies need feature level 3. |
| The lifecycle poll started the policies, on a node that may have no mount, and not at all with `poll_interval: -1`. | The lowest live data node polls every 2 s. |
| One snapshot under restore stopped the retention of all. | Expired snapshots are deleted one at a time. |

conda-forge has MinIO and SeaweedFS. The tests keep MinIO, which needs one process and two ports; SeaweedFS was not tried.
