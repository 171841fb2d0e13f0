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
