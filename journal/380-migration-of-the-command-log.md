# Migrating a log of commands

Release 0.1.0's Raft log holds commands, and 0.2.0's holds their results. The upgrade must reach the state that 0.1.0 would have
reached, on every controller, also when all were killed in the middle of a commit.

## Options

| Option | Result |
|---|---|
| Require a clean stop and read only the snapshot | Rejected. A killed controller's snapshot is up to 2,048 entries old, and promotions are among those. |
| Each controller replays its whole log into one snapshot | Rejected. No commit index is stored, so three controllers can end in three states, and a snapshot cannot be truncated. |
| Run Ratis once more, let it agree, then export | Rejected. It keeps Ratis, its 11 work-arounds and the old transport in the product, and needs a second protocol to agree that the export is done. |
| Keep the old state machine as a second kind of entry in the new log | Rejected. The controller would have two kinds of state until the next snapshot. |
| Convert each entry to records at the same index and term | Chosen. The converted logs match wherever the old ones did, so the next election settles the tail as it would have. |

The choice works because the conversion is a function of the old state alone. A controller with a snapshot at index 25 and one that
replays from index 0 produce identical bytes for entry 26. The result checksum is a sum over records, so it does not depend on
the path either.

## Details that were not obvious

- **The freeze includes the settings parser.** A `CreateIndex` with a bad duration was refused inside the state machine, and
  consumed no index id. Accepting one more unit later would shift every following id. So `Setting` and `Quantities` are frozen
  with the metadata records, about 2,700 lines in all. They are outside `controller`, and load only if the old directory exists.
- **Witnesses keep their checksums.** Nodes store a checksum chained over the old entry bytes. Converted entries carry that value
  into the new version history, so a rollback across the upgrade is still detected.
- **The old progress record is deleted.** Otherwise a disk image from before the upgrade would reach it and count as current.
- **The old directory is renamed last,** not deleted. A second conversion after the loss of the new directory would be a silent rollback.
- Ratis's entries are read with `protobuf-java`'s generic field set (1.8 MB), since eight field numbers suffice and Ratis's own
  classes need its shaded Netty and gRPC.

## Evidence

The classes of commit 8bc1a31 ran 3,000 random entries on 20 nodes, with all 16 kinds of command and about 600 refused ones, and wrote
a snapshot every 200. The frozen copy reaches each of them, from the start and from the previous snapshot. The first generated log had
no `AcceptMetadataLoss`; counting the kinds showed it.
