# Snapshots under I/O errors, damage and deletions

Absence is concluded only from `ENOENT`, reused files are read before a snapshot relies on them, and a deleted index is omitted.

## A failed look-up deleted every increment

`Files.exists` returns false on `EIO`, which the deletion read as "no other snapshots". It now takes the other names from a listing that
must also show the snapshot to delete, and any of them that cannot be read stops it. `SnapshotFaultIT` makes each kind of system call fail with strace.

| Other look-up | Finding |
|---|---|
| The name check of a new snapshot | The same fault: it could overwrite an existing snapshot. Fixed by the same listing. |
| Reading one snapshot | `EIO` gave 404. Now 500. |
| Size of a reused increment | An error gave size 0, and so a full copy. Safe; now an error. |
| A deletion during a restore of the same snapshot | Removed the only source of a half-restored index. Now refused. |

## Damage in a reused increment

One flipped bit made every later snapshot of the shard unrestorable, each with state `SUCCESS`.

| Option | Outcome |
|---|---|
| Compare the modification time | Rejected: media errors do not change it. |
| Read files that were not verified for some days | Rejected: a timer and a format change, and snapshots in between are still spoiled. |
| Read them every time, with a request field to skip it | Chosen. An incremental snapshot writes only new operations, but reads the whole shard's backup. The cost was not measured. |

## An index that is deleted during a snapshot

Making deletions wait, as Elasticsearch does, needs the running snapshot in the cluster metadata and a rule for a coordinator that died, and
lets a stuck snapshot fill the disks. Omitting the index equals a snapshot that began a moment later, so that was chosen; `reason` names it.

## A restored generation

The next backing index was the write index's number plus one, which a restored index could already have. It now follows the highest
number. The 30 s came from retrying "already exists" as a conflict; a plan is now repeated only if the metadata has changed. Lifecycle
steps also run concurrently, so a stuck one delays no other.
