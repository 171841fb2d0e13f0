# What the third promise check found

It found two losses of data, two wrong answers, one wrong status and two outages, all in the catalog, the controllers or the REST layer and all now fixed.

## Bugs

| Symptom | Found by | Cause | Fix |
|---|---|---|---|
| Two cut-off nodes acknowledged a write to an index that had been deleted and created again | A directed test, while judging the limits | A deletion fenced no copy | [201](201-deletion-fence.md) |
| Full disks during an election erased the metadata of every controller | Random faults that filled two disks; then a directed test with three | Ratis replaces its term file even after a failed write | [222](222-full-controller-disk.md) |
| A write after an acknowledged mapping update never matched its queries | A directed test; later also two random runs | The update returned after 1 s, without the primary | It waits for every primary |
| Gets and writes got 404 while their alias moved and its old index was deleted | `SoakIT` seed 2801, in its third run; then 270 times in 10 s without faults | The index was resolved before its deletion | 503 |
| An interrupted `_delete_by_query` got 404 | `SoakIT` seed 2801, in its second run | It passed on the error of its scroll | 503 |
| Three running controllers had no working leader | Two log messages on a real machine, in a run that passed; then a directed test | A received Raft snapshot was not fsynced, and a log without its snapshot counted as intact | [220](220-lost-controller-majority.md) |
| A restarted node never joined | Random faults with changes of voters | The leader was not in its `cluster.controllers` | It learns the voters from any controller |

The first random runs used a prototype of `SoakIT` that also changed voters, removed nodes, and truncated or deleted files. Of its 34 runs, 26 reached
a clean history check, 2 stopped at a bug above, and 6 stopped at a fault of the test.

## What found nothing

- A node without replicas under failed fsyncs, full disks and crashes, also during start-up: seven runs. An eighth hit the emptied term file.
- Three nodes on a `tmpfs` that was really filled, five times, with restarts while it was full. This ran after the fix.
- 150 writers of 400 KB documents with random timeouts, on slow disks during failovers. None of the 778 writes with status 429 was stored, and none twice.

## Faults of the tests

- A starting agent deleted a newer fault file unread, so a crash fired after its repair. That ended the first run of seed 2801.
- The JDK's request timeout ends with the response headers. After a power loss during a body, one client of the recorder waited until its socket was closed.
- With `cluster.rebalance.delay: 1s`, a copy moved during the final reads, which then timed out. `SoakIT` keeps the default; the reader still has this limit.

## Second reading of changed tests

| Change | Verdict |
|---|---|
| `ShardModel` no longer exempts a repeated item, and checks that no history holds one twice | Stricter |
| `LivenessCheck` no longer restarts nodes for copies in term 0 or marked as failed | Stricter: the simulated operator does less |
| `imageFromBeforeAFileCopyIsNotPromoted` takes its image in the same incarnation | As strict: the new incarnation check would otherwise hide its mutation |
| `TRUST_ABANDONED_DISK` mutates the condition at its new location; six new mutations | As strict |
| `DiskFaultIT` limits the failed fsync to the Raft log in the data directory | As strict: the test still waits for the fault, which the warm-up group could have consumed |
| New cases in `MetadataChangeIT`, `PartitionIT` and `DiskFaultIT`; `MetadataLossIT`, `ImpairedLinkIT`, `SaturatedDiskIT` | Additions only |
| The first two faults of the tests above | Their fixes had another reader: as strict |

## The fault suite after the fixes

One pass is 17 runs: `SoakIT` with seeds 2801 to 2804 and `CombinedFaultIT` with seed 2801 (`-Dfaults.rounds=3`), `ModelFaultIT` with seed 2801 and two volume
clients (2 rounds), and every variant of `CorruptionIT`, `CrashStageIT`, `DiskFaultIT`, `DiskReplacementIT`, `MessageLossIT`, `MetadataChangeIT`,
`MetadataLossIT`, `PartitionIT`, `PowerLossIT`, `ProcessFaultIT` and `RetentionIT`. On ebf031b and 0904ed9 only `SoakIT` seed 2801 failed, as above.
After the last fix (9defe27) all passed, on two virtual machines of 8 cores.

## Separate machines

Five virtual machines with 3 cores (2 in the first run) ran one node each. A sixth ran `seqstore bench` and
`tests/check-promises record --shards 4 --keys 24 --client-groups 5 --bulk-writers 10 --model-clients 5 --model-groups 60 --volume-clients 1`.
A power loss dropped the machine's unsynced writes, and `path.runtime` was emptied. There was no shared directory, so no snapshots.

- Mix A, with a 1 GB heap and no file copy allowed: two-sided and one-way partitions, 5% packet loss with reordering and duplicates, disks capped to 20
  and 300 operations per second, and a pause.
- Mix B, with a 256 MB heap and `--retention-period 2s`: an erased controller, an erased data node and a restored image, each followed by a power loss or
  partition while `_cat/recovery` showed file copies in progress.

| Build | Faults, time | Power losses: all nodes, one | Acknowledged log documents | Register writes | Model searches | Violations |
|---|---|---|---|---|---|---|
| 83c0399 | Parts of both mixes, 150 s | 7, 0 | 156,202 | 4,254 | 145 | 0 |
| ebf031b | A, 185 s | 5, 3 | 526,314 | 18,799 | 478 | 0 |
| ebf031b | B, 165 s | 4, 4 | 630,918 | 26,249 | 659 | 0, but the lost Raft snapshot |
| 9defe27 | A, 135 s | 4, 3 | 366,086 | 13,429 | 281 | 0 |
| 9defe27 | B, 135 s | 4, 3 | 438,782 | 17,648 | 457 | 0 |

In the last run, the erased controller again lost power seconds after it had received a snapshot, and reopened without an error.

`bench` reported no wrong answer in four runs. In the fourth row it printed no report: both processes exited with `Connection reset` at their end,
15 s after the last power loss, probably on a connection from before it.
