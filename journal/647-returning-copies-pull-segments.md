# New and returning copies pull the search index

A moved copy is searchable in a fifth of the time and with a seventh of the CPU of release 0.3.0, and a returning copy pulls the segments that cover what it missed instead of indexing those operations.

## A move

The only copy of a shard with 6M documents was drained, until a count was answered by the new copy. Three nodes with two processors each shared four cores. These are single runs.

| | In sync | Moved and searchable | CPU of the target | Of all three nodes |
|---|---|---|---|---|
| 0.3.0 | 3.2 s | 27.8 s | 40.4 s | 45.6 s |
| Pulled | 3.1 s | 5.2 s | 3.7 s | 6.6 s |

Most of the remaining time is the replay of operations, which the pull follows. Overlapping the two would need an import that is ahead of the history.

With one chunk in flight, a move of 20M documents took 29 s, under more load and from a source that had just restarted. Four are now in flight. The gain of that alone was not measured.

## A returning copy

Entry 530 let a returning copy index what it missed, so that it received nothing but operations. That was the backlog after a rolling restart, and it left the copy with other segment boundaries than its primary.
A pull costs a small fraction of a build, so the distinction between new and returning copies is gone, with its state in the planner. Replication still sends only the missed operations, and `bytes_recovered` stays 0.
A rolling restart was not measured with this change.

- **Pulls wait for the node's replays,** as indexing did, and half as many run at a time as there are indexing threads. A search or flush lifts both limits for its copy.
- **Search-ready** first meant that the copy had indexed up to its admission. After a long rebuild, the operations since then can be a backlog of their own, so the copy must also come within two batches of its shard.
- **An explicit refresh counted as a search** at first, so each replica filled a tail that the next pull discarded. `SearchIndexIT` found that.
