# simulator-3: A controller discarded an intact log after a recovery

**Found by** the simulator, in seeds 550046494, 700487789 and 700815235. With a minority of disks replaced and a power loss, the controllers elected no leader.

**Cause.** Two mistakes, in all three seeds:

1. While no leader existed, a node's witness started a round of `MetadataRecovery`. It found no problem and approved every gate, although most
   directories were intact. That began a new million of terms. Such an approval would also have covered a later loss of disks.
2. Since controller-14, a rejoining member erased any log of an earlier million and counted as replaced, even if only one other disk had the new entries.

**Fix.** An approval is sent only if most directories are replaced or an operator has accepted a loss. A superseded log stays on disk and in the
member's status. The member catches up in memory, and replaces the file in one write when the new log is as advanced. Its earlier acknowledgments
are for entries of older terms, which Raft never commits by counting. If the new entries are lost meanwhile, it opens the old log again.

**Wrong guess.** That the two logs had to be compared, to keep one that is a prefix. Equal ids do not show equal entries after a rollback, and no comparison is needed.

**Cost.** A member holds both logs in memory during that catch-up. No format or message changes.

**Test.** `RaftGroupTest.intactLogThatMissedARecoveryIsKept` and `supersededLogIsUsedAgainIfTheRecoveredOneIsLost`, `RandomizedRaftTest` with skipped
terms, and `ControllerScenarioTest.powerLossOfAllControllersStartsNoRecovery`.
