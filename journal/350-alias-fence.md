# Moving an alias away from copies that are cut off

A write through an alias carries the alias epoch of its index, a primary refuses an older one, and a move is acknowledged once every primary has the new epoch.

## Problem

Two nodes that held an index were cut off. The other side moved the alias, and the same `_create` through the alias got 201 on
both sides. [200](200-stale-names.md) had called this unavoidable, because such nodes cannot tell a partition from a lost
quorum. That is true for the writer, but the mover can tell: it gets no answer from the primaries.

## Options

| Option | Outcome |
|---|---|
| Only wait for the primaries, and keep the check of eight sampled peers | Rejected: a coordinator with old metadata still reaches an informed primary, which cannot tell that the write came through the alias. |
| Send the alias name, and let the primary resolve it | Rejected: a primary that has not yet heard of a move *to* its index would refuse, and `replication` would have to parse alias entries. |
| One number per index, raised by the transaction that takes any alias from it | Chosen (`AliasFence`). A move also refuses stale writes through the index's other aliases, which costs them one more round trip. |
| Answer a refusal with 503 | Rejected: several shippers discard failed items, and a move under load would fail every write in flight. The coordinator resolves the name again and resends. |
| Refuse before the write is queued | Rejected: after an attempt with an unknown outcome, "not applied" is a read. The refusal is a result of `VersionResolver`, so it follows the look-up of the request id and passes the barrier. |

As for a [deletion](201-deletion-fence.md), the move is checked first, so that the usual 503 changes nothing, and is committed with an entry that
stays until the primaries confirm. Writes through the alias wait for that entry, and any node can confirm it. Without the
entry, a repeated request would find nothing left to move and succeed.

The sampled check (`RecentCheck`, last in 8bc1a31) is deleted.

## Rollovers

A rollover raises the epoch but does not wait, so that ingest can leave a red index. Two cases were missing from the first plan:

- Without `is_write_index`, a rollover removes the old index from the alias. A late write would be hidden, so this one waits.
- A later removal of the alias from a rolled-over index waits too, because the rollover did not.

Twelve concurrent rollovers all reported `rolled_over: true`, since a switch that was already made counted as success. A request that loses
now starts again on the new write index, so a conditional one finds its conditions unmet.

## Simulator

A quarter of the seeds move aliases under the usual faults (`AliasMoves`).

| Mutation | Caught by |
|---|---|
| The primary ignores the epoch | Seed 5 |
| The move does not wait for the primaries | Seed 65 |
| A retry of a stored write is refused | Seed 5 |
| A shard without a primary counts as confirmed | Nothing in 10,000 seeds, and a scenario could not reach the state: the controller keeps naming a primary that may be serving. The check stays, so that the fence does not depend on that policy. |

The first version passed 1,000 seeds and failed about 1 in 150,000. A deposed primary, which can acknowledge nothing, still stamped a write that began after
the move and sent it to one replica. That replica was promoted later, and answered the retry from its history with 201. A primary now answers a stale
write that it holds from an earlier term with 503 and an unknown outcome. Waiting for a barrier on every shard before acknowledging the move would avoid
that 503, but needs a new request per shard for a case that takes a failover during a move.

## Copy counts

`_shards.successful` came from the coordinator's metadata, and was wrong whenever that was old. The primary now puts both counts into its results.
