# An empty promotion left the shard red during an upgrade

Found by the independent test of the fix of [upgrade-8](upgrade-8-forced-promotion-opens-empty-shard.md). With a leader on 0.4.0, `allocate_empty_primary` of a corrupt copy on an upgraded node
got 200, and writes got 503, also after a repetition.

## Cause

Since that fix a node gave up corrupt files only for a new copy id. A leader or a coordinator of an earlier release never causes one, and its command does not say whether the shard is to be empty.

## Fix

While a node of an earlier release is registered, a node also gives up corrupt files if it becomes the primary of a new history, and the previous metadata already marked its copy failed.

Restoring the rule of 0.4.0, without the last condition, was rejected: it brings back the loss of upgrade-8 for the duration of every upgrade.

## Cost

No new format. Both limits end when the last node is upgraded, without a finalization:

- An out-of-sync copy is not marked failed until a first command has made it a candidate, so it needs a second command, but no restart.
- From reading, the race of upgrade-8 remains for a target that is marked failed before the commit: an unproven copy whose corruption is found, reported and committed between the check and the commit.

## Tests

`MixedReleasePromotionScenarioTest`, and `ForcedPromotionScenarioTest#corruptCopyThatIsMarkedFailedIsKeptWithoutAnEarlierRelease`.

## Second fix: refuse what cannot work

A first command that changes the history and leaves the shard red is no acceptable step.

- The coordinator refuses `allocate_empty_primary` of a corrupt copy that is not marked failed, if its node is upgraded and a running controller is not. The error names the controllers. Another node can be the target at once.
- An upgraded leader refuses `allocate_stale_primary` of a candidate that was marked failed after the check. The simulator showed that it had committed that command.

Refusing every forced promotion during an upgrade was rejected: a power loss would then keep shards red until the upgrade ends.
So the first limit remains for a coordinator of an earlier release, and the race for such a coordinator, leader or target. The corrupt files are detached then, not deleted.

The tests are `MixedReleasePromotionScenarioTest#emptyPromotionOfACorruptStaleCopyIsRefusedOnlyWhileAnEarlierControllerCanLead` and `#unprovenCopyThatIsMarkedFailedAfterTheCheckIsNotPromoted`. Neither ran on processes.
