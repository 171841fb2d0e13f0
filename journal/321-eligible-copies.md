# Eligible copies

A copy whose removal leaves too few in sync stays a candidate; the design's rule allowed a stale read, so a read barrier now asks the controllers while such a copy exists.

## Problem

A primary removes a dead copy even below `index.min_in_sync_copies`, so that reads continue. No write is acknowledged afterwards, yet release 0.1.0 treated the copy as stale.
Stopping three nodes in turn and losing the last disk left the shard red, and the documented salvage then overwrote the complete copy.

## A counterexample to the rule

The read barrier relies on every possible successor being a required copy. An eligible copy is not required:

1. P is alone in sync and B is eligible. P is cut off.
2. B returns, is promoted, admits A and acknowledges a write.
3. P has no copy to ask, passes its barrier and returns the overwritten version.

| Option | Verdict |
|---|---|
| Promote an eligible copy only after the old primary's node has registered again | A primary that dies just after a cluster restart would still leave the shard red. |
| Ask the eligible copies too | They are usually down, so any read would end their eligibility after 2 s. |
| A compare-and-set that changes nothing | A later version does not prove that this request caused it, and each barrier would publish metadata to every node. |
| A linearizable read of the metadata | Chosen. It writes no log entry. The cost is that such a shard serves no reads without a controller quorum. |

`READ_WITHOUT_FENCING_ELIGIBLE_COPIES` is the rule as first designed.

## Other additions

- **The minimum counts copies that can acknowledge.** After a cluster restart the primary removes one restarted copy while the other, still absent, keeps the set at two. The first would
  not have become eligible, although no write could succeed.
- **An eligible copy keeps its files like an in-sync one.** Corrupt files recreated within the same incarnation would pass for the admitted ones, and a file copy discards the tail. The primary first ends
  that copy's eligibility. A copy whose disk merely failed stays eligible.
- **Replicas ask too.** With a minimum of three, the read that waits for the checkpoint can be on a replica, so it sends `CheckpointRequest`.

The first version kept an eligible copy's `failed` flag through its rebuild and admission, so the primary removed it again, for ever. 20 of 3,120 seeds failed.

## Forced promotion

| Option | Verdict |
|---|---|
| Refuse only while a candidate's node runs | The salvage would still overwrite a complete copy on a stopped node. |
| Refuse until such nodes are removed from the cluster | That also discards their copies of other shards. |
| Require every absent candidate to be named | Breaks the documented procedure for lost in-sync copies, whose premise is exactly that they are gone. |
| Require a name for each complete copy that this premise does not cover | Chosen: eligible copies, removed copies that missed no write, and all of them for an empty primary. |

## Deferred admission

A replica used to defer its admission by reporting an outdated persisted checkpoint. The acknowledgment now has a field for it. Acknowledgments can be reordered, so the primary keeps probing while the field is set.
