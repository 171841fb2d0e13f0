# `promote-stale` opened a recreated copy empty

Found by the independent test of the fix of [upgrade-8](upgrade-8-forced-promotion-opens-empty-shard.md). A stale copy was corrupt, and its node replaced it with an empty one at a restart.
`promote-stale` without `--empty` succeeded with 0 of 200 documents, and an intact stale copy was overwritten when it returned.

## Cause

`PromotionInspector` refused an empty copy only if the metadata had `mayBeEmpty`. That flag needs a report, and no copy reports while an absent primary keeps its role.
The scenarios had only erased whole disks, which sets the flag at the registration.

## Fix

An empty copy counts as readable only if it is a usable candidate. A running candidate ends the absent primary's role, so it does report recreated files.

A field in `CopyStatus` that marks recreated files was rejected: a target on an earlier release does not send it, and an empty stale copy opens the shard empty whatever its origin.

## Cost

No new format. A stale copy that never received a write now needs `--empty` too, which `--all-shards` does not accept. A coordinator on an earlier release keeps the bug.
From reading, a recreated eligible copy still passes as readable between the end of the primary's role and the commit of its report.

## Test

`ForcedPromotionScenarioTest#recreatedCopyIsNotReadableWhileTheAbsentPrimaryKeepsItsRole`.
