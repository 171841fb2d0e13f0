# Clients and a returning node

A returning node is not ready until its copies are in sync, and compiles the encoding of bulks meanwhile.

## Trace

`rack-return` at 90,000 documents/s, one core per node, no ahead-of-time cache. Bulk p99 was 50 ms during the absence and 2,190 ms during the return.
The stress test had guessed that copies were admitted while they still replayed. They were not: the slowest bulk of each of the worst seconds had been *coordinated* by the returning node,
and spent up to 1.8 s in `prepare`, before any copy of that node was in sync. Its `shard` phase was under 0.2 s. The node got a third of the clients 0.2 s after it listened,
and parsed their bulks in the interpreter, on the core that also replayed.

## Readiness

| Option | Outcome |
|---|---|
| Wait for the search indices | Reverted in [570](570-search-ready-copies-and-new-nodes.md): green and `safe_to_stop` did not know of it. |
| Not ready while bulks queue | Not built. Load balancers check every few seconds, and under overload every node would leave. |
| A cold node forwards its bulks to a warm one | Not built. It would help clients without a load balancer too, but needs a second path for authorization and memory limits. |
| Not ready while the node has no primary and a copy catches up | Chosen |

The rule is a function of the metadata, so `safe_to_stop` evaluates it for the other nodes. It needs a live primary on another node, which is ready by the same rule, and a shard that is not green.
So a cluster never loses its last ready node to it, and an operator who waits only for green is safe too. It also takes clients off a [slow node](676-primaries-leave-slow-nodes.md) once its primaries have left.

`safe_to_stop` also used to permit a stop while one remaining copy was search-ready. On three nodes that left all searches to one node, beside one that was indexing its backlog: in a rolling restart that waited only for green, searches timed out after 60 s.
It now waits for the remaining copies' indices, and the scenarios of `scripts/compare` wait for it.

## Warm-up

With readiness and the cache, the copies were in sync after 1.4 s, and bulks were slow for 2 s from then on: p99 787 ms against 45. So the wait alone only moves the cold start.
`BulkWarmup` parses and encodes one bulk of the node's own documents 100 times, on a background thread from the start of the process. Generated documents would need a generator in the server, and would give
the compiler the profile of other data. Readiness does not wait for it, since the metadata does not show it. It is skipped below 100,000 documents, so a node with an empty disk has none.

One run each at 40,000 documents/s, with the cache and column blocks, on a machine with a load average of about 55:

| ms | Bulk p99: absence; 20 s from the return | First bulks on that node (every third) | In sync, s |
|---|---|---|---|
| Readiness alone | 91; 301 | 319, 406, 293, 232, 71 | 1.9 |
| With the warm-up | 87; 158 | 191, 82, 36, 26, 39 | 2.5 |

The warm-up took 3.4 s on the shared core. Two runs at 70,000 documents/s were discarded, because the cluster was overloaded before the fault.

## Against the targets

That pair of runs meets the target of twice the p99 of the absence, but at under half of the peak. The last runs of `scripts/compare`, at 45,000 documents/s with every change, missed every target by far. They shared their cores with a
test suite that alone kept them about 90% busy, so they show only what happens without spare processor time:

| p99, ms | Steady | During the event |
|---|---|---|
| `rack-return`, bulks | 136 | 2,276 |
| `rolling-restart`, searches | 179 | 48,917 |

No answer was wrong and no request failed. Bulks again waited in `prepare` on the returned node, for 15 s. Its warm-up took 5 to 9 s there and competed with them, so it now ends at the first real bulk.
Searches already took 1.5 s in the first second after a node stopped, when its replicas took over. `disk-replacement` was not run. An earlier `rolling-restart`, at 75,000 documents/s, exhausted a heap of 2 GB: the views of queued searches retained sealed tails.

## Many copies

With 450 copies per node, 45,000 documents/s and 30 s of absence, the first copy was in sync 0.5 s after the node listened, half after 0.9 s, and the last after 6.4 and 9.3 s. With 12 copies, a similar number of operations took 1.4 s.
Generated ids now stay on a shard for a turn, so most copies have missed nothing, and those do not defer their admission. A profile of the 6 s showed no cost of the protocol itself:

| Node | Largest costs, in seconds of its one core |
|---|---|
| Returning | Compiler 2.5; indexing for the copies that were already in sync 1.9; shard thread 0.5 |
| Primary | Slicing sealed batches at the absent copy's checkpoint 1.3; sealing 1.2; compiler 1.0 |

So a node now reports no copy as search-ready while others replay, for at most 10 s. The deferral of [240](240-latency-during-catch-up.md) stays for copies that missed writes: smaller windows and fewer replays at a time were both worse there. The case was not measured again.
