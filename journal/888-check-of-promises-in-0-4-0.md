# Independent check of the promises of 0.4.0

A reviewer who wrote none of the code listed the promises, recorded clients under faults, and checked each record, on the production code of commit 466ef658.
**No run lost a write or gave a wrong answer.** One left blobs in a bucket.

All nodes were processes on eight shared cores. In the recorded runs, a power loss shut down an ext4 loop device without flushing, and a partition dropped packets.
The recorders other than `tests/check-promises` and the fault suite were one-off Python scripts.

## The core

These are P1 to P9 of the [guarantees](../docs/guarantees.md), which include the five promises of the brief.

| Run | Faults | Acknowledged writes | Gets | Violations |
|---|---|---|---|---|
| Mixed requests on 5 nodes, two seeds, one with frequent commits | 23 scenarios, with kills, partitions, power losses and full, empty or old disks | 621,925 | 229,207 | 0 |
| 64 writers on one shard | 5 scenarios aimed at replicas with different holes; the checker counted no voided hole | 380,880 | 28,352 | 0 |
| 9 nodes in three racks | 5 outages of a rack | 152,517 | 112,736 | 0 |
| `ModelFaultIT` and `SoakIT`, seeds 8882 and 8883 | Random | 67,296, without the model clients | | 0 |

The checker of the first three rows detected all 30 corruptions of a recorded history.

## The features

Three runs on 3 or 4 nodes had 47 faults: kills, stops, pauses, partitions, double failovers, erased disks, power losses of one node or all, and pauses of MinIO.
They acknowledged 5.3M appends, with about 240,000 per shard at a rollover, and 3.1M writes and deletes with ids on one shard.

| Promise | Check | Count |
|---|---|---|
| An acknowledged append is stored once, and a refused one never | Export of the stream that is not deleted, mostly from its archives | 4.9M documents |
| Every copy has the latest version | Pinned gets, and an export of each copy | 33,780 gets |
| `_source` is kept byte for byte | Raw responses, with whitespace, escapes and number spellings | 7.6M sources |
| An [archive](../docs/archive.md) gives the same answers, and its policy deletes it | Searches across hot and archived indices; the bucket at the end | 72 archived, 51 deleted |
| A [tail](../docs/tail.md) delivers each match once | Followers on any node, which discard 5% of the responses | 530,658 documents |
| [Usage](../docs/tenants.md#usage) is exact | Documents and bytes at the end, against the export or the model | 15 indices |
| A [blocked index](../docs/tenants.md#block-writes) is final | Its count at the block and at the end; no later write succeeds | 107 blocks |
| [Omitting idle indices](../docs/tenants.md#idle-indices) hides no write | A search for each write far outside an index's time bounds | 1,393 searches; 1,641 omitted shards in the run that counted them |
| An [OTLP](../docs/otlp.md) 200 stores each record once | Counts per request; JSON only | 1,800 requests |
| Searches and [ES\|QL](../docs/esql.md) agree | Both against one model | 4,449 and 3,308 |

With unrecorded writes and deletes, 15 rules of this recorder reported a violation. Heap histograms showed that primaries held the shared ranges of [deltas](801-sealed-batch-deltas.md).
A power loss after an id merge, and a returning copy's tail inside a sealed batch, were left to chance: no counter shows that they occurred.
Rate limits, mounts, restores of archives and security were not recorded.

## Searches

| Aim | Reference | Searches | Differences |
|---|---|---|---|
| Hashed keywords and tokens in flushes of 16,000 to 65,000 documents, after up to 85% deletions, merges, a kill and archiving; paths with several scalars; sorts with missing values and limited totals | A model | 2,016 | 0 |
| Tails, phrases, repeated leading wildcards, time ranges with deletions and skewed `terms`, on up to 529,000 documents | Release 0.3.0; scores were not compared | 9,595 | 0 |

## Upgrades

Four nodes went from 0.3.0 to 0.4.0 one at a time. One was rolled back and upgraded again, the level was raised, and one then lost power. `tests/check-promises` recorded 543,541 acknowledged writes,
beside 1.5M of the feature recorder. There was no violation, no append failed on a running node, and no log has a refused message.

`FormatFixtureIT` opened the data of 0.1.0, 0.2.0 and 0.3.0, and `ReleaseUpgradeIT` upgraded the real builds of the first two under recorded load.

## The find: blobs of an abandoned upload

If the coordinator of an archive is paused or cut off, another node begins a new snapshot and deletes the first. An upload that the first node had begun still completes, because S3 has no directory whose absence could fail it.
No snapshot names these blobs, so neither the policy nor the API deletes them, and their documents outlive the retention.

It occurred once in the three runs, then in 2 of 3 pauses during an upload, and in 0 of 2 uploads without one. A stall at `archive.before_upload` and a partition also show it; a kill instead of the partition does not.
It is a known issue. An uploader could delete its blobs when it learns that its attempt was abandoned, but it can crash first, so a complete fix needs a sweep of `archives/`.

## Changed tests

| Change | Verdict |
|---|---|
| Checkers, workloads and the other fault tests | Renames and added assertions |
| `ControllerScenarioTest`, mutation of `CopyWriter`, `SimulatedSealedBatchSource` | The same assertions and rate of falsified batches |
| `HeldBulkMemoryIT` | The setup adds uploads until the memory is full. The timeout and the assertion are the same. |
| `LivenessCheck` | The simulated operator promotes the one node that the controller accepts. The limits are the same. |
| `QueryPhaseTest`, `HealthPolicyTest`, `WarmupScheduleTest`, `SilentRecoveryLaneTest` | As strict for the new behavior; equal patterns now share one automaton |
| `HashedKeywordTest` | A lookup may read 512 sources instead of 4, since the format keeps groups of 128. That is a weaker bound on cost; results are compared as before. |
| `HashedTokensTest` | The bounds on cost keep their segment size. The other cases use the new minimum. |

## Wrong guesses

- Four committed search segments were truncated after a power loss, which suggested a missing fsync. A commit syncs them. The only affected node ran on a disk copy that the harness had restored without syncing, which is the probable cause. It rebuilt the indices.
- The first comparison with 0.3.0 had 294 differences. That release lacks `post_filter`, and the same seed without it had none.
