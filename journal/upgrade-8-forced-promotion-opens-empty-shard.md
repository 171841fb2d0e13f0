# A forced promotion opened its shard empty

Found by simulator seed 7100575611 ([885](885-simulator-run-of-0-4-0.md)), and shown on processes by the independent test of operator procedures: the scrub found a damaged
segment between the check of `promote-stale` and its commit. The command got 200, and `_count` answered 0.

## Cause

`LocalShard` gave up a corrupt copy whenever it was the primary of a newer history. That was how `--empty` worked, and neither the command nor the metadata said
whether the operator had asked for it. A restart of the target on an erased disk between the check and the commit had the same effect.

## Fix

A node no longer infers the request. The command carries `PromotionConditions`: whether the shard is to be empty, the incarnation and copy that were checked, and the lost nodes.
The leader refuses it if the node or the copy has changed, and repeats the check of the complete copies. For `--empty` it assigns a new copy id, which every release
answers by detaching the old files. Without one, a corrupt copy stays, reports itself unusable, and the shard is red with all files in place.
A new copy that holds nothing no longer counts as readable, so it needs `--empty` too.

The first version also gave a new copy id to a copy that had failed on a disk error, and seed 6715 lost its intact files. `CopyStatus.recoverable` now tells the two apart, and such a target is refused.

Journal 885 expected a flag in the shard's metadata. That would have waited for feature level 4. The fields appended to the command need no level, since an earlier leader skips them.

## Cost

None on any request path. While the coordinator or the leader runs 0.4.0 or earlier, a restart between check and commit is not detected, and `--empty` on a copy that became corrupt
in the running process needs a restart of that node and a second command. A target on an earlier release keeps the bug.

## Tests

`ForcedPromotionScenarioTest#copyThatIsFoundCorruptAfterTheCheckLeavesTheShardWithoutAPrimary` and `#commandIsRefusedIfTheNodeHasRestartedSinceTheCheck`, each with a mutation.
The simulator's operator now builds its commands with the production `PromotionInspector`. The seed failed before the change and passes with it.
