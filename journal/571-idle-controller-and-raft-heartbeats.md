# An idle controller, and heartbeats that do not need the Raft thread

**Not on main;** the code is in commit 3c681986. Dropped: it rewrites the timing of Raft to gain 1% of a core.

Heartbeats on the I/O thread replace MicroRaft's timeouts and the controller's tick, which halves the controller's idle CPU and keeps a snapshot from deposing the leader. The target for the whole node is missed. The last commit with `TickTimer` is 2ce9706b.

## Idle work

`scripts/compare --scenarios idle-45-copies`, on an otherwise idle 8-core virtual machine where a wake-up costs about 300 µs. One run each, 90 to 120 s after the last
write; the ranges span the three nodes, which are all controllers.

| Thread | % of a core, 870bb61b | After | Wake-ups/s, 870bb61b | After | Change |
|---|---|---|---|---|---|
| `raft` | 0.55–0.58 | 0.14–0.15 | 12–13 | 2 | One Raft heartbeat a second instead of six |
| `control-io` | 0.88–0.97 | 0.70–0.74 | 28–30 | 17–19 | The same; it also took over the sending |
| `controller` | 0.37–0.40 | 0.05–0.06 | 20–21 | 2 | Heartbeats are recorded on the I/O thread; a deadline replaces the tick |
| `heartbeat` | 0.12–0.13 | 0 | 3 | 0 | The thread is gone |
| `rebalancer`, client | 0.17 | 0.06–0.13 | 4 | 1–3 | They run on the leader only, and after a change only |
| Sum | 2.1–2.2 | 1.0 | 68 | 23 | |

The whole node went from 4.3% to 2.6%, of which 1.0 is compilation. Of the 18 wake-ups of `control-io`, 10 follow from the design: its own heartbeat and those of
two peers, every 300 ms. About 5 are the transport's pings, which one-way messages cause. At this machine's price, the heartbeats alone take 0.4% on a controller.

In `steady`, the three nodes' `raft` threads wake 30 times a second instead of 60, and `control-io` 81 times instead of 113. Their CPU was not compared at equal
warm-up. The entry with the log positions, once a second, is unchanged.

| Option | Outcome |
|---|---|
| Double all Raft timeouts | Rejected: a silent leader would be replaced after 1 s. |
| Heartbeats only to the leader | Rejected: when a rack takes the leader along, its successor would need another 1.5 s. |
| Stop Raft while its log is idle, as CockroachDB does | Rejected: log positions are committed every second under load, so it would start and stop all the time. |
| Heartbeats beside the node's, in the same wake-up, and a clock for MicroRaft that stands still until they time out | Chosen. |
| Ping only after three silent seconds | Not built. It saves about 3 wake-ups/s, but changes when every lane closes a connection. |

## Snapshots

2,000 indices, 40,000 shards and 1,000 nodes, on a busy machine. All of it runs on the Raft thread, once per 1,024 entries. Three runs, in ms:

| Mapping | Snapshot | Encoding | Writing and fsync |
|---|---|---|---|
| 1 kB | 6 MB | 75; 128; 126 | 85; 71; 151 |
| 10 kB | 24 MB | 114; 48; 73 | 89; 47; 94 |
| 50 kB | 104 MB | 269; 96; 68 | 328; 489; 499 |

So a snapshot could silence the leader for longer than the timeout of 500 ms. Writing it on another thread needs a second file while entries are appended to the first, and a way to cancel it.
That was not built: the heartbeats no longer need the Raft thread. They carry how long its present task has run, so a stalled disk still deposes the leader, and a
snapshot counts only after 10 s. Commits still wait for a snapshot.

## Time to a new leader

100 seeds of `RaftHeartbeatsTest`, in simulated ms:

| Fault of the leader | Mean | Slowest | Before |
|---|---|---|---|
| Isolated | 502 | 659 | Median 468, slowest 664 |
| Its disk stalls | 667 | 688 | 0.1.0 began a transfer after 700 |
| It sends but receives nothing | 1,006 | 1,150 | |

## What failed

| Symptom | Cause | Fix |
|---|---|---|
| A stopping leader needed 430 ms, and changes of the voters never ended | MicroRaft retries a transfer at its heartbeat period, and at most timeout / period times | The configuration is as before. The scheduler stretches the period, except during a transfer. |
| A stalled leader was replaced after up to 883 ms | A deadline that moved a little got no new timer | The check schedules the next one |
| A group of two had no leader for ever ([573](573-upgrades-in-the-simulator.md)) | A new voter that did not know it yet had no timeout, so its clock never let it vote again | Non-voters time out too |
| The mutation that reads without confirming survived | The data nodes' heartbeats stopped the deposed leader first | The scenario cuts them off too |

A run of `DiskFaultIT` showed an older fault: with 10 s per fsync, a primary took 38 s to resign. The thread that sends a node's requests also synced
`cluster.witness` for each changed index. The disk thread now does that, and only a new index waits for it.
