# operator-3: A policy deleted an index by a retention that a lost change had extended

**Found by** the independent test of the operator's tools. One controller missed a change of `min_age` from 30 s to 365 days, and the other two lost their
disks. The first poll after `recover-metadata --accept-data-loss` deleted the index.

**Cause.** Deletions by age trusted metadata that was known to lack changes. The operator could not repeat a change before the recovery.

**Fix.** `DeletionHold` suspends them for 12 hours, as long as the files of lost indices are kept. `ExpiryPlanner` tests it for policies, stream retentions
and their archives, and `SnapshotScheduler` for snapshots. The hold follows from the entry that records the loss, so it applies from the same commit. That entry has
no time, so a node records the start, by the latest of several clocks, in a new kind of entry that earlier releases ignore. The command, the log and `_ilm/explain`
say what to check. A recovery that needs no operator records no loss, and so has no hold.

**Rejected.** Holding each policy until it is stored again misses lost index settings, and fills the disks if the operator forgets one. It would also stop retention for good
in an upgraded cluster that once had a loss.

**Cost.** Up to 12 hours of additional data on disk, also if the accepted loss was empty, which the cluster cannot know. A cluster that had a loss under an earlier
release has one hold after its upgrade. A change that is not repeated within the hold stays lost.

**Tests.** `ExpiryPlannerTest#metadataLossSuspendsDeletions` failed without the fix. `MetadataLossIT#acceptedLossSuspendsDeletionsByAge` covers the command and snapshots.
