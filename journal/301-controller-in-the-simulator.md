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

MUTATIONS

## Size

`controller` was meant to shrink, and has grown. Lines of code without comments and imports:

SIZE
