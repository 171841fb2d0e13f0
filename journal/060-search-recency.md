# Keeping searches recent when a copy misses a refresh

A refresh invalidates every copy's read barrier, and waits out the barrier's maximum age of 1 s if a copy does not confirm.

## Problem

P7 requires a search to see every write acknowledged before the last refresh. A copy reuses a barrier for up to `refresh_interval`, so one that is
cut off during the refresh would keep answering from its old view. This came from reading the design, not from a failure.

## Options

Only the last was built; the others were rejected by argument.

| Option | Why not |
|---|---|
| A barrier per search | It returns the highest acknowledged number, so under ingest every search would force a small segment. |
| The primary keeps a refresh marker, which each search asks for | One round to all copies per search and shard, and the marker has to survive failover. |
| Copies take search leases from the primary | A new primary does not know the old leases, so it needs the waiting period anyway. |
| Invalidate the in-sync copies | Wrong. A copy is removed within milliseconds of a closed connection, and its barrier stays valid for up to 1 s more. |
| Invalidate every copy that can hold a barrier, or else wait | Chosen. One round trip when the cluster is healthy. |

The copies that can hold a barrier are those in sync, those assigned to a reachable node, and those removed in the last 5 s. Each node that confirms
also reports the holders that it knows, which exposes a coordinator with stale metadata.

## Costs

- The wait needs a bound, so a barrier is used for at most 1 s. A longer `refresh_interval` saves nothing on a shard that is being searched.
- For 5 s after a copy leaves, `refresh=true` takes 1 s.
- Background renewal first ran for 10 s after any search. A dashboard over thousands of idle shards would then cause ten barriers per shard, so
  renewal now stops once a shard has neither writes nor searches.
