# Recovering failed copies, and salvaging a corrupt last copy

A node restarts itself within its process once a failed disk works again, and `seqstore salvage` exports everything outside the damaged block of a last copy.

After a full disk was freed, its copies stayed out of sync until somebody restarted the process. One corrupt block in a
last copy left no way to reach the other documents.

## Rejoining after an I/O error

These were compared on paper.

| Option | Outcome |
|---|---|
| Rebuild the copy as if it were corrupt | Deletes intact data, needs a primary, and does nothing for the WAL, which a full disk also fails. |
| Reopen one copy in the same incarnation | A reopened copy has forgotten its confirmations and its unpersisted checkpoint. The protocol uses incarnations to tell peers of that, so it would need one per copy. |
| Exit, and let systemd restart | Depends on a supervisor, and a start on a full disk fails in a loop. |
| **Restart within the process after a probe succeeds** | The recovery path that the simulator and the fault tests already cover. Its cost is that healthy copies restart too, after a handoff. |

A read error now counts as corruption, as an unreadable mapping already did. Otherwise a bad sector would restart its node
after every scrub and never be repaired. At first it also wrote the `corrupt` file; review showed that a briefly detached
volume would then put an intact last copy behind a salvage. A compaction now checks the free space first, since it would have filled the disk
again after each restart.

## Salvage

Repair in place was rejected: it would need a new id index, live count and history id, and a mistake would destroy the only
data. The export reads only segments and the WAL, and finds the next batch after damaged metadata by its checksum.

Writing its test showed a loss: the WAL dropped the unflushed records of a copy as soon as the copy was marked corrupt, up
to 256 MiB of acknowledged writes that no other file held. They are now retained until the copy is deleted.

A wrong step: releasing retained WAL files without waiting for the log to advance also released those of a copy that had
just been recovered from them. `CrashRecoveryTest` caught it at seed 0.
