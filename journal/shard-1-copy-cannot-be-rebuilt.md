# shard-1: A copy whose files could not be released was never rebuilt

**Found by** the independent test of shards, with a damaged inode of one segment. The shard stayed yellow beside a spare node, a drain never ended, and the node kept restarting itself.

**Cause.** Since control-2 only a failed log counts as a failed disk. The controller expected every other copy on a live node to catch up, without a time limit.

**Fix.** A node reports a copy whose files it cannot release or create. The controller keeps it marked as failed until its admission, and treats it like one on a
failed disk. It stays assigned for `delayed_timeout`, so that a move tries another node. Files that are being released cause no restart.

**Rejected.** Renaming the directory aside would keep files that no deletion or erasure reaches.

**Cost.** No new field; a leader of 0.2.0 ignores the report. After one failed attempt, a catch-up that outlasts `delayed_timeout` gets an extra copy.

**Test.** `AbsentCopyScenarioTest.copyWhoseFilesCannotBeReplacedIsRebuiltElsewhere` and `copyWhoseFilesCanBeReplacedAgainIsAdmitted`,
`ControllerStateMachineTest.drainEndsAlthoughItsFirstTargetCannotCreateTheCopy`, `FailedCopyTest.unreadableCopyThatCannotBeDetachedNeedsNoRestart`.
