# The metadata log holds decisions

The leader plans and commits the resulting records, and every controller and data node verifies a checksum of the result, because two builds that replayed the same commands deleted all copies of 4 of 24 shards.

## Problem

In 0.1.0 (`ControllerStateMachine`, last in 5476dc2) each controller ran the placement policy on logged commands. With another tie-break seed,
two controllers published different assignments under one version number. `VersionHistory` hashed the commands, so nothing noticed.

## What an entry holds

| Option | Outcome |
|---|---|
| Keep commands, and give the policy a version | Rejected: every build would carry every earlier policy, bugs included. |
| Log only the published delta, and keep counters, log positions and copy reports in the leader's memory | Rejected: a new leader would reuse ids, and a copy reports only once per change. |
| Typed records for the unpublished state | Rejected: every new field of the policy would change the follower's code. |
| The published delta, plus opaque key-value records (`StateTable`) | Chosen. A table is one line in a constructor. Each key that a plan accesses is encoded again and logged if its bytes differ, so nobody has to mark a mutable value as changed. |

An entry names the sequence number and checksum of the state that it was planned from. A lower sequence number means that another entry came first,
which is normal after an append with an unknown outcome, and the entry is skipped. Any other mismatch stops the controller. A checksum alone
was the first idea; a follower with another history would then have skipped every entry in silence.

One entry is in flight at a time, as before, so no plan builds on uncommitted state.

## The checksum

It is the sum of the CRC32C of each record, so a change costs two encodings per changed record, and the value does not depend on the path to the state.
The [migration](380-migration-of-the-command-log.md) needs that, because controllers have snapshots at different indexes.

| What is hashed | Outcome |
|---|---|
| The bytes as received, with unknown fields carried along | Rejected: an old leader would copy a record together with a field whose meaning it has just invalidated. |
| The record as the local build encodes it | Chosen. A build that drops a field has another checksum, and stops. A new field is therefore omitted while it has its default, and set only at a finalized [feature level](342-feature-levels.md). |

Unpublished records are hashed as bytes, so a build keeps tables that it does not know. If it rewrites a record of a known table, it drops unknown
trailing fields without notice; only the feature level prevents that.

## Costs

Entries grew from the size of the commands to the size of the result: 0.9 MB for the loss of 40 of 400 nodes with 40,000 shards. An entry
holds a changed index with all its mapping versions, as the published delta always has. The limit of 4 MB now applies to the commands only.

I expected a new leader's placement index to be the cost of a failover, and followers keep it current. The larger cost was code: a follower had never run
the policy. `PlannerWarmup` plans a failure and discards it, on the rebalancer's thread, whenever the number of shards has doubled.
Times of a fresh JVM that has only applied entries, in ms, three alternating runs on a machine with other load:

| First plan | Without the warm-up | With it | The warm-up itself |
|---|---|---|---|
| 1 of 6 nodes, 24 shards | 67; 81; 120 | 4; 5; 4 | 117; 134; 183 |
| 1 of 400 nodes, 40,000 shards | 127; 159; 198 | 9; 13; 16 | 2,645; 2,859; 2,311 |
| Then 40 of 400 nodes | 485; 480; 545 | 275; 321; 373 | |

Applying and verifying the last of these entries takes 38 to 67 ms.
