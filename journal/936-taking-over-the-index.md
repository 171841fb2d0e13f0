# A new primary takes over the tail, and a returning copy needs no new segment

After a handoff, each document is parsed once. After a crash, the lost tails are still indexed again, and the target of a search p99 under 1 s through a rack's loss is not shown.

## A handoff

A replica always has a request for segments pending while it lacks operations. So the old primary only writes its tail when it is demoted, and the new one remains its follower until it has imported that.
There is no new message. An old primary with nothing more fails the request, so that a shard without a tail waits for one round trip. One of an earlier release does not answer, which costs a search the bounded wait.

| Option | Verdict |
|---|---|
| The new primary requests all stable operations | Not built. The old one would index a backlog that nobody searches, on the node that is being relieved, or pass the request back to its new source. |
| Write the tail before the handoff | A stopping node already does. A slow node must not delay its handoff. |
| Always wait for the segment | Not built, since slowness is a reason for handoffs. A caller waits for about as long as indexing would take. |
| Any replica refuses a request from its own source | Not built. The old primary may learn of the handoff first, and would take the refusal for a failed pull. |

The gain is small where handoffs are few: with 38 of them in 100 s on three nodes, it saved 0.008 parses per document. A move that deletes the old copy at once can still lose the race, and the new primary then indexes the tail.

## A crash

What must be indexed is bounded by the [budget of the tails](935-tail-budget.md). On three local nodes, the slowest of 438 searches through a kill and the return took 411 ms.

On 20 machines, with the old budget, the 55 searches over 0.9 s at a power loss waited 0.1 to 0.2 s for indexing, 0.3 to 0.5 s for barriers and 0.6 to 0.8 s in one node's queue. That node had got 100 of about 515 primaries, and the median node 25.

| Option | Why not |
|---|---|
| Replicas keep tails too | Parsing is 4 µs per document and copy, all the time. |
| Smaller tails | That was the old budget: 2.5 µs per document, for about 0.3 s once per crash. |
| Start at the promotion instead of the first search | With a search per second, searches are already waiting then. |
| Both replicas start when the primary falls silent | Not built. It would hide the indexing behind the failure detection, but adds load whenever a node is only slow. |

## A returning copy

It was search-ready once it had everything up to its admission, so each of 1,800 returning copies made its primary write a segment. No other replica has that tail either. The copy now takes the primary's present segments.
In the run with a kill, the return had forced 95 small segments, and now forces none.

The planner's simulation then found, at seed 6,019, a replica that built past a pending listing, kept that listing's version, and so never asked for the merges. It now forgets the version. 50,000 seeds converge.

**Tests.** `IndexingPlannerTest`, and `SearchIndexIT.aReturningPrimaryPullsTheTailOfItsPredecessor`.
