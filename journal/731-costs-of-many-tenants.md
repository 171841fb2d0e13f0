# Costs of many tenants

Profiles of `scripts/measure-catalog` and `scripts/measure-tenants` at 20,000 streams, and what was done about each finding. [Performance](../docs/performance.md#many-tenants) has the results.
The machine was overloaded throughout, so the shares of the CPU say more than the rates. The gains of the changes were not measured apart.

| Finding | Share of the CPU | Change |
|---|---|---|
| Each idle flush scanned all copies again | 2.7% while loading | One scan selects up to 1% of the copies. |
| `RaftLog.getVoters` streamed over the log for each message | 2.8% while loading | A plain loop |
| The rebalancer sorted all shards three times a round | 3 to 5%, and 31% of an idle leader | It filters first, and stops if no node is far enough from the others. |
| A template of 5,500 fields was composed for each plan | 31% | `ComposedMappings` |
| Each transaction announced its version to all nodes, and sampled eight clocks | Up to 15% with 13 nodes | Concurrent transactions share both. |
| Rollovers of aliases took the exclusive lock | Not measured | See below. |

Together, a creation at 20,000 streams went from 8.7 to 7.7 ms of CPU and a rollover from 13.9 to 9.1, where the first pair has a profiler, a sample of 3,000 instead of 1,000, and the first two changes. The rest is flat: a copy's two manifests take 12%, and compilation 19%.

## Rollovers of aliases

[685](685-catalog-scale.md) kept them exclusive because aliases can share an index. The only value that two such switches read and write is that index's alias epoch, and a delayed switch could lower it.
A scan for the index's other aliases would cost as much as the rollover. A switch therefore commutes only if it raises the epoch from 0, which is the case for an index that a policy rolls over once.

## Request memory

Reducing a heavy index's part of the budget would have changed which single requests fit. A reserve above the limit changes nothing for them. It is an eighth of the budget, which is 2.5% of the heap for writes.
It has unit tests, but was not measured under a flood.

## Not solved

- **The tail beside heavy searches.** No slow search had waited for a slot. The nodes had young collections of 20 to 30 ms several times a second, on one core each.
- **Beside a flood** the cores are saturated, so every thread of a small bulk waits for its turn. This was not profiled.
- **A count of all streams** passes 4,000 barriers on each node at once, and small bulks probably wait behind them on the shard threads.
- **A node with the controller role that is no voter** asks the voters for their status ten times a second, for ever. That was a third of such a node's idle CPU. The scripts now give further nodes only the data role.
