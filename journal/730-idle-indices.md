# Omitting idle indices

A search of a time range polls the nodes, and omits the indices whose primaries have declared bounds outside that range. [666](666-omitting-idle-shards.md) has the problem,
the rejected options and the first design, and [performance](../docs/performance.md#many-tenants) the figures.

## What became simpler

| First design | Built | Why |
|---|---|---|
| Every copy declares | Only the primary | A barrier needs the primary anyway, so other copies add no availability. |
| The shard's metadata must be the same when the request is sent and when it is confirmed | The declaration names its `inSyncVersion` | The proof then needs no order between the poll and the confirmation, and a delta discards a declaration once, instead of each search comparing 20,000 records. |
| Polls run beside the query phase, and revoked shards get a second round | Polls run beside the confirmation, before the query phase | It costs one round trip and has one round. With thousands of streams some wake up all the time, so the second round would have been common. |
| A log belongs to an incarnation | A log has a random id | A process learns its incarnation after it starts to answer. With the one from its metadata, a new process would have vouched for the log of the old. |
| Shards are omitted | Indices are | A request with fewer indices needs no change to the fan-out, the numbering of shards or the sort values. |
| The idle copies are sorted by their upper bound | A scan of one array per pattern | See [below](#the-scan). Sorting would pay from some 100,000 indices. |
| One shard per distinct mapping is searched | One index per combination of the types that the request reads | Tenants have fields of their own, so each would have been its own mapping. |

The last changes one thing: an error or warning that only an omitted index would cause is no longer reported. The reverse, a request that only an omitted index makes valid,
such as a sort by its field, is repeated on all indices after its 400.

A copy is summarized only after the indexing has caught up by its own schedule. Forcing that would make small segments of every stream that pauses.

## Resolving the pattern

Each search scanned all indices and groups twice, for a small tenant's own pattern too. A pattern now reads the range of its literal prefix, and its result is cached.
A cache per metadata version, as first designed, would rarely hit: 20,000 daily rollovers are one every 4 s. `ResolutionCache` resolves only the changed streams again.

Its first version treated an index that belongs to no stream as a reason to start over, and the successor of a rollover is such an index until the switch.
The random test against the plain resolver passed, because the answers were right. Only the measurement showed it: 186 ms after each rollover, against 15 ms.

## The scan

The guess was 5 ns per index. At 20,000 streams a search of all took 4.5 and 6.6 ms longer than one of the ten, up to 330 ns per index, which fits four dependent cache misses.
With the shards in one array, read in short loops whose misses overlap, and an identity map of the answered logs, the difference was 2.5 ms. That is one run on a loaded machine, and the two changes were not measured apart.

## Proof

`SimulatedSearches` runs the production log and table in every random seed, with the sequence number as the timestamp, and checks each omission against the acknowledged writes.
It has its own random numbers, so the faults of a seed did not change. Eleven mutations are caught: no revocation, unstable operations, a copy that is no primary, a declaration after its revocation,
a cursor below the compaction, the log of an earlier process, answers out of order, no answer, no confirmation, a failover, and a deposed primary.
"No confirmation" was not caught in two minutes of seeds at first, because other searches kept the table's metadata current. A quarter of the seeds now let it lag.

`IdleIndicesIT` compares responses with those of a search of all shards, and writes backdated lines, also through a failover.

## Limits

- Scrolls and points in time omit nothing.
- A wide search polls every node with a primary. Concurrent searches do not share polls.
- A search without a time range still passes a barrier on each idle shard. A declaration could stand in for it.
