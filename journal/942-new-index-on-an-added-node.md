# Balancing made an added node the hot spot of a new index

The review of the main job at its limit found that after an empty node joins five, balancing moves 5 of a new index's 12 copies onto it.

**Cause.** A source offers first the index of which it has the most copies, and nothing limited the target's part of that index. In the model, the added node got a copy of all four shards, with and without writes.

**Fix.** `Rebalancer` first looks for a move whose target is below its share of the index, and makes another only if there is none. The second pass keeps one busy shard movable between nodes that both have their share.

**Test.** `AllocationTest#balancingGivesAnAddedNodeOnlyItsShareOfANewIndex` failed in all four cases before. It was not measured on running nodes.
