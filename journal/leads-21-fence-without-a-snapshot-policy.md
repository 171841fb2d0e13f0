# leads-21: A missing snapshot policy leaves no write block

**Found by** a reading of the code during [the checks of the remaining fixes](952-checks-of-the-remaining-fixes.md). The suspicion: after a crash during `wait_for_snapshot`, the read of a missing policy or repository throws before the fence is lifted.

**Refuted.** Since [archive-9](archive-9-hung-store-stalls-rollovers.md), `LifecycleService.startDeletions` runs the step also after a failed read, and a step without evidence lifts the fence.

**Test.** `CatalogTest.liftsTheFenceOfAnInterruptedDeletionIfTheSnapshotPolicyIsMissing` passes on unchanged code.
