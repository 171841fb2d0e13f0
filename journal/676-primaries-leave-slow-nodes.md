# Primaries leave slow nodes

The leader hands off the primaries of a node that two healthy peers find slow.

## Problem

A node that was paused for 0.9 s of each second lost its replicas after 3 s, because its pings were slow. It kept its primaries: its own pings, sent while it ran, were fast, and
its heartbeats came within the timeout. Every search and a third of the bulks waited for it.

## Options

| Option | Outcome |
|---|---|
| The node resigns when it notices its own pauses | Rejected: if all nodes are paused alike, as on one throttled host, the primaries would circle. |
| Move the primaries of a node with `linksImpaired` | Rejected: the flag also marks one end of a single bad link, chosen by name, and took 5 to 10 s. |
| The leader counts the primaries' nodes that have removed a replica from a live node | Chosen. It needs no message and no feature level, and covers every cause of a removal. |
| Also count the nodes that report an impaired link to it | Chosen, for a node without busy replicas. Nobody pinged such a node, so a process now tells its peers when it has been paused. |

Two peers must report the node, and a peer that two others report does not count. One bad link therefore moves nothing, and neither does a cluster that is slow everywhere.
Primaries return only by balancing, whose delay restarts in every round in which the node is slow.

In the simulator, a node with idle replicas first took 13.9 s to lose its primaries, because the leader needs two usage reports, 5 s apart. A change of the impaired links now
causes two reports 1.2 s apart, and it takes under 7.5 s.

## All nodes slow

I first tested only nodes that are paused at the same moments, which makes no ping slow. `OverloadIT` then failed on a machine with a load average of 100: every node found its links impaired,
and the primaries resigned in a circle, by the rule of [232](232-impaired-links.md). Pinging a paused peer had made that more likely. With pauses at different times, the simulator showed 27 to 33 new terms on nine shards.

A process whose samples are late by 15% of the time now finds no new link impaired, unless its pings fail. A primary resigns for its links only if neither its node nor those peers are paused or loaded. The four cases then have no new term.

## Result

`scripts/compare --scenarios mostly-paused`, one core per node on a busy machine, one run each, before searches could use replicas. The second run's pauses lasted 30 s instead of 45.

| ms | Before | After |
|---|---|---|
| Primaries leave after | 13 s, when one heartbeat happened to be late | 6 s |
| Search p50: steady; paused | 21.5; 65.5 | 19.6; 19.3 |
| Search p99; bulk p99 | 11,866; 9,654 | 6,019; 5,726 |

The removals came after about 4 s, and the handoff 0.1 s later, but the paused node needed 1.8 s to resign. The remaining slow requests were coordinated by the paused node: see [677](677-returning-nodes.md).

Under such pauses the node is also declared absent now and then, which resets its peers' pings. Its replicas are then admitted again, and delay writes by up to 1 s for about 3 s, until they are removed again. That is not fixed.
A later run on a saturated machine, at 30,000 documents/s, had a search p50 of 89 ms against 29: searches were slow for 13 s, although the node had been declared absent, and lost its primaries, after 5 s.

**Test.** `SlowNodeScenarioTest`.

**Later.** With four runnable threads per core, `OverloadIT` saw the circular resignation again after its fix: two nodes each called both peers impaired within 0.6 s, and shards reached term 4. [720](720-resignation-needs-a-better-successor.md) fixes that.
