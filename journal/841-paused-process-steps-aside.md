# A paused process refuses clients and searches

Beside a node that is paused 90% of the time, search p99 fell from 5.9 to 1.9 s, and after the fifth second from 3.4 s to 28 ms.

## Trace

Its peers needed 4 s to remove the node's replicas, and its primaries left after 6 s. Until then it was ready, so it coordinated a third of the requests, at a second for each step.
Searches also waited there for the view timeout of 3 s (`indexing=2993`), and only then went to a replica, which indexed for another 1.3 s.

## Options

| Option | Outcome |
|---|---|
| The coordinator hedges | Not built again ([561](561-hedged-searches.md)). It cannot help the requests that the paused node coordinates, which were the slowest. |
| Peers remove a node that reports its own pauses | Not built. It would be a second rule for removals, and would remove copies on hosts with stolen time. |
| The process compares its pauses with those of three other nodes, and steps aside | Chosen. It moves no copy and no primary, so a wrong verdict costs little. If all nodes are paused alike, none steps aside. |

It replaces the rule that a paused indexer makes no progress.

## Measurement

`scripts/compare --scenarios mostly-paused -- --rate=50000`, three nodes with two cores, one run each on a shared machine.

| p99, ms | Steady searches | Searches: 30 s of pauses; from the fifth second | Bulks |
|---|---|---|---|
| Before | 74 | 5,920; 3,374 | 2,796 |
| After | 32 | 1,930; 28 | 940 |

## What remains

The slowest searches are those of the first four seconds: `node=1462` on the paused node, and then `indexing=986` or `barrier=889, indexing=1136` on a replica.
One pause does not predict another, a replica's barrier needs the paused primary, and a replica has no tail. The last could overlap with the barrier.

**Tests.** `HealthPolicyTest`, `ShardRunnerTest`.
