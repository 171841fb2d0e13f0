# Reaching more states in the simulator

Wider inputs and checks found five more bugs, whereas better fault timing gained little per CPU second on most mutations.

## Problem

Each of three sweeps of a million seeds had found one new bug, and a [review](110-replication-review.md) then found six that
no seed could reach or detect.

## Changes

- **Inputs:** external versions, updates that depend on the source, wrong clocks, several disk images, batched controller
  commands, 1 to 4 copies, draining, node removal, index deletion, and forced promotion during the faults.
- **Checks:** outcomes, sources, item order, the history after a forced promotion, and five more kinds of liveness.
- **Timing:** faults that follow a kind of message, groups of related faults, slow kinds of message, old messages at the start
  of a session, and about four times as many faults per seed.

They were measured only together.

## Bugs

Seeds are those of the simulator at the time.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 3095 (3 in 10,000) | An idle replica never released its history. | A delayed message carried an older retention floor. | A floor counts only with a higher checkpoint or probe id. |
| 2129 | A shard refused writes although a node was free. | The controller's clock had moved back, which extended the 5 s wait for the absent node by as much. | Such an absence starts again. |
| 100018663 (2 in 25,000) | A forced promotion left the shard without a primary. | The node was still deleting its previous copy, and reported the new one as unusable. | It does not report files that it is about to create. |
| 101207000 (8 in 400,000, of which 4 were traced) | A power loss made a copy corrupt. | The WAL's unsynced end marker covered the first stamp of the next sector. With the next frame torn inside that sector, both stamps were valid. A disk with atomic sectors cannot do that. | The marker leaves the stamp alone. The disk model is unchanged. |
| 116019663 (1 in 1,280,000) | An empty copy was promoted (P1). | A file copy was admitted without any WAL record, so an image from before it had the same log position. | The copy fsyncs a record after the installation, before it reports. A crash between the two is not covered: the image then looks current until the node's next record is reported. |

The tests on real processes found another first: a retry answered an item from the version that a later item of the same bulk
had written. With the check of item order, 1 seed in 80 finds it.

Failures that were the simulator's own or a limit:

| Seeds | Cause | Change |
|---|---|---|
| 58 | An image of a disk that had been erased without a last position report, which is undetectable. | Erasing a disk discards its images, as it did before. |
| 102015968 | A recreated WAL kept its disk id, so an image from before it looked current. In a server it gets a new id. | The simulator uses the storage's id, with a new salt at each start. |
| 619, 100020843 | The harness did not expect a deleted index, or two changes of primary in one log entry. | It does. |
| 5624, 100007138, 100018110 | The simulated operator did not restart a failed last copy. | It does. Before, every node with a reported corruption was restarted. |
| 5 in 400,000 | A forced promotion kept a rolled-back write with a generated id together with its retry. | Exempt for requests from before the promotion, and listed in `docs/guarantees.md`. Nothing after a forced promotion was checked before. |

A second reading found none of these changes weaker than the earlier simulator. It noted that a lower replica count now also
lowers `index.min_in_sync_copies`; before, the controller refused a count below that minimum.

Three regression tests named a seed, which proves nothing once the simulator changes. Two became scenarios, each with a
mutation that restores its bug. The third is covered by `LastFrameTest`.

## Final runs

| Seeds | Result |
|---|---|
| 1,280,000 in eight blocks from 116,000,000 | 3 failures: seed 116019663, and twice the only copy of a new shard was corrupt before its first term. |
| 1,280,000 from 130,000,000, at commit c8788f1 | 6 failures: five false alarms, and one forced promotion of a corrupt copy. |
| 1,280,000 from 140,000,000, on the same server code | All passed. |

The corrupt copies need a restart of their node. That is not fixed but documented, and the simulated operator now does it. Of
the false alarms, two checked the condition of an operation that a deposed primary stamped in a slot that was already void.
Three took a slot for unsynced because a second void overlapped the synced one. The nine failing seeds now pass, and all 50
mutations are still caught; the other seeds of those runs were not repeated.

## Seeds needed to catch a mutation

Mean seeds per failure, from seed 0 until 20 failures or 140 s on one thread. A new seed costs about twice the CPU time of an old
one. The 24 mutations measured were those expected to be rarest.

| Mutation | Before | After |
|---|---|---|
| Trust an old disk | 495 | 18 |
| Accept an answer of another session | 16,500 (1 failure) | 1,140 |
| Accept a message for another incarnation | 1,280 | 146 |
| Discard a required copy | 2,810 | 408 |
| Admit an unassigned copy | 3,030 | 573 |
| Forget earlier acknowledgments | 115 | 31 |
| Read before reconciliation | 83 | 31 |
| Send a compacted range | 274 | 111 |
| Count an earlier barrier's answer | 103 | 41 |
| Keep reads in a new term | 79 | 35 |
| No window limit | 81 | 39 |
| Execute an overtaken attempt | 139 | 72 |
| Admitted copy not required | 31 | 17 |
| Admit before catch-up | 30 | 21 |
| No compare-and-set | 297 | 252 |
| No term confirmation | 62 | 96 |
| Two mutations of the one-round-trip barrier, since reverted | 374; 374 | 590; 564 |
| Retry over a dependent write | 11 | 19 |

Per CPU second, the first five gain 2.5 to 13 times, the next nine are within a factor of two, and the last five lose. Fencing
lost because its faults are now a smaller share of more kinds.

The other five mutations restore bugs from [013](013-simulator.md) (seeds 231, 1506, 1100166, 22131736 and 30082100). Faults at
protocol stages were expected to make them common, but neither version caught any within 140 s. Four have a scenario. The
overlap of two file copies (1100166) got one later, in [211](211-history-conflicts-and-forced-promotion.md).
