# One health policy, second attempt

Health is judged by `replication.health` from plain samples, and the load of a node now excuses only that node.

## Problem

Ten classes of `node.shard` ran on timers outside the simulator. On 400 nodes, overload mode began 4,502 times in eight minutes of normal load, and each time
delayed the detection of every fault for 5 s. [550](550-one-health-policy.md) replaced the evidence together with the structure, and removed 278 healthy copies.

## Structure first

The first commit moved the decisions and kept every threshold. `HealthPolicy` takes a `NodeSample` every 250 ms, and returns a verdict, the node's load, and the pings and
keep-alives to send. `HealthMonitor` only measures and sends. It has its own thread, because a starved shard thread could not report its own starvation, and it samples
every shard thread instead of the first. `SilenceMonitor` (routing through relays) and `PressureMonitor` (admission of writes) judge no copy, and stay.

`SimulatedHealthMonitor` drives the same policy. With it in every one of seeds 0 to 2,999, no invariant failed. It runs in one seed of 16, of which none is a recorded seed of a mutation.

## Recorded delays

Nine new JVMs shared three cores of a busy 32-core virtual machine, with 60 shards and mixed bulks. The debug log of `HealthMonitor` has one line per sample, and
`load-traces` holds 30 s of two runs. The replay blocks the shard thread for the recorded gaps between ticks, pauses the process for the collections, and makes every fsync as slow as the slowest of its interval.

| Per node, in about 200 samples | 6,000 documents/s | 24,000 |
|---|---|---|
| Run queue above 60% | 6 to 14 | 40 to 57 |
| Backlog above 70% | 0 on five nodes, at most 12 | 20 to 60 |
| Longest gap between ticks, ms | 303 to 483 | 543 to 1,366 |
| Longest collection, ms | 71 to 285 | 240 to 1,182 |

So every new JVM is starved at times, and one such peer of 90 sufficed for the mode.

## Decisions

| Option | Outcome |
|---|---|
| Starvation must last 2 s | Not built. Entry 230 removed healthy copies in exactly those seconds. |
| Starvation excuses only its own node, for 1 s instead of 5 | Chosen. All nine nodes still entered overload mode at 6,000 documents/s: I had guessed that starvation was the only cause, but a new JVM also has an indexing backlog. |
| One backlog excuses only its node too, and two are overload | Chosen. The replay of the light trace has no overload, and that of the heavy one has it on every node. |
| A thread that *runs* or is collected 80% of the time counts like a starved one | Chosen. With free cores, interpreted code waits for no processor, so 0.3.0 had no evidence of it. That may be why it removed 27 copies on 40 four-core machines; the logs were not available. A blocked or paused thread does not run, so it is not excused. |
| No excuse for a node that answers no ping for 1 s | Chosen, except in overload mode, where congestion delays pings too ([stress-1](stress-1-saturated-network.md)). |
| The primary's own load excuses a replica's slow disk | Rejected: it cannot slow another node's fsyncs. It excuses only lag. |

Lag that load explained no longer adds up, or the copy would be removed in the moment that the load ends.

With any load counting as overload, as in 0.3.0, three of the eight faults that `RecordedLoadScenarioTest` injects into the light trace took over 3 s to be removed. Now none does.

## What remains

A third real run at 6,000 documents/s, while the machine's load average was about 40, still had overload mode for 8 s: five of the nine new JVMs were delaying writes for their backlogs at once.
No run removed a healthy copy, but neither did the unchanged decisions, so these runs say nothing about the 27. Nothing ran on 40 or 400 nodes.

A shard thread in an endless loop now counts as busy, so its node stops its heartbeats after 8 s instead of 1.8.

**Tests.** `HealthPolicyTest`, `HealthScenarioTest`, `RecordedLoadScenarioTest`, `NodePressureTest`.
