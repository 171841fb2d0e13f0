# A live tail by sequence numbers

## Problem

`seqstore search --follow` scrolled the last 30 s of timestamps every second and removed the ids that it had seen. It read each line 30 times, and missed any line that was later than that.

## Options

| Option | Verdict |
|---|---|
| The change feed of each shard, filtered by the coordinator | Rejected: it sends every document, and needs a second query evaluator. |
| A subscription with state on the data nodes | Rejected: a failover or restart would have to move it. |
| A search for the sequence numbers after a cursor | Chosen. It reuses privileges, alias filters, the choice of a copy, the fetch phase, archives and the omission of idle indices. |
| The same in two rounds, which merge the shards by timestamp | Not built. It orders a backlog better, and doubles the requests. |

Sorting by sequence number makes a page a prefix of each shard's matches. Each shard also reports where its view ends, so a query without matches never reads an operation twice.
A full page advances the other shards only to one below its last hit, since they can have a match with that same number.

It also let a busy new index starve the older ones for as long as the client was behind. A backlog is therefore read in rounds, each up to the view ends of its first full page.
Sorting by the distance from the cursor was rejected: it needs a sort key per shard, and ties still starve a shard when pages are small.

An omitted idle index reports nothing and keeps its position. That is safe, because it has no match.

A shard that the cursor lacks is read from its beginning. The alternative, to start an older index at its end, needs a record of when the tail began, and loses lines when the first coordinator's metadata lags.

**Tests.** `TailCursorTest`, `TailIT`, `LostResponseIT`, `StatusPageIT`.
