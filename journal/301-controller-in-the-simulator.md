# The whole controller in the simulator

The controller and its client run on ports in every seed, and on the real Raft log in one seed of ten; the first 12,000 seeds found a bug that 0.1.0 also has.

## Problem

The simulator ran only the controller's state machine, behind a failure detector of its own (`SimulatedController`, last in f4c1f5c). Registration, heartbeats,
publication, batching, balancing and Raft were outside it.

## Options

| Option | Outcome |
|---|---|
| Raft in every seed | Rejected: such a seed takes about three times as long (13 against 36 seeds a second per thread, on a machine with other load). A scripted command would also no longer commit at a known moment. |
| A separate simulator for the controller | Rejected: the faults that matter are those that end in a deleted copy or a lost write. |
| The production core everywhere, on an ideal log or on Raft | Chosen. The controller and its checks take about 40% of the CPU time. |

Each thread of production is an event loop of its own, and a fault can stall one. Futures swallow exceptions, so every check runs as an event of its own,
and a handler that fails with status 500 ends the run.

## What the old model had hidden

Twelve scenarios failed after the switch. None showed a bug in the protocol, and all showed where the model had been kinder than production:

| Production | The model | Change |
|---|---|---|
| Waits 6 s when most nodes are silent | Always 1.5 s | Scenarios wait for the absence |
| Heartbeats record log positions | Never did, so every old image was undetected unless a fault said otherwise | Half of the nodes withhold them |
| Usage reports revert a commanded disk state | No reports | A fault changes what the node reports |
| One report per shard is in flight | Resent all | One scenario fails its copy before the first report leaves |
| A new leader acts on the silence that it has observed | Forgot it | One scenario resumes its node 10 ms before the quorum |
| Metadata needs a poll | Was pushed | Two scenarios wait for it. A simulated poll depends only on the link towards the node, to keep the state in which metadata arrives and commands do not. |

## The bug

Seed 1512: the directory sync after the rename of `node.incarnation` failed. The fallback for a full disk overwrote the renamed file and reported success. A power loss
then brought back the previous file, the node counted as restored from an image, and its shard stayed without a primary. The fallback now syncs the directory.

## Mutations

| Mutation | First caught by |
|---|---|
| A superseded entry is applied, or its plan is answered | Seed 2, both |
| The leader keeps a plan that was not committed | Seed 56 |
| Pending shards are not logged | Seed 182 |
| A follower's planner ignores unpublished records | Seed 6, as deleted files of an in-sync copy |
| A node gets the deltas without the first | Seed 0: the node stops |
| No checksum of the result on controllers, or on nodes | A scenario each, with a build that misreads a node name |
| A version is read without confirming the leadership | Seed 542 |
| No heartbeat timeout; a suspicion never ends | Seeds 23 and 2 |
| The Raft log is not fsynced | Seed 83. In 15 of the first 21 failures with Raft in every seed, the nodes' witnesses stopped the cluster; in 6, a decision was replaced. |
| A replaced disk votes at once | Seed 921 |

With Raft in every seed, 15,000 seeds passed: 54,896 elections and 10,591 rejoins with an empty or old disk. A larger run found one bug of the
simulator itself: a command that waited for its commit ran other events inside a client's request.

A mutant needs 20 s or more to find a seed above 150, mostly for compiling the classes that it loads again, so `MutationTest` now starts with the last known seed.

## Size

`controller` was meant to shrink, and has grown. Lines of code without comments and imports:

| Package | 0.1.0 | Now |
|---|---|---|
| `raft`, `recovery` | 1,804 | 1,973 |
| `state` | 1,184 | 1,819 |
| Everything else | 2,065 | 2,528 |
| Total | 5,053 | 6,320 |

I had expected a smaller Raft adapter to pay for the rest. It now contains the log storage that Ratis used to provide, `state` has gained the record
layer and the new promotion rules, and the ports are new. Only the dependencies shrank, from 21 MB to 0.2 MB.
