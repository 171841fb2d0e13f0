# disk-2: One node near its flood stage failed sorts for the whole cluster

**Found by** the independent test of the disk budget, as a regression of [segments-3](segments-3-restored-terms-fill-the-disk.md). With 2.9 GiB free on one node and a flood stage of 2 GiB,
every sort on a unique keyword got 429, although it needed 1 MB and two other copies had empty disks.

**Cause.** Restored terms had to stay above the level at which writes resume, but a copy is searched down to the flood stage. Coordinators retry no 429.

**Fix.** Restored terms may use all space above the flood stage. The refusal has its own type, `insufficient_disk_space_exception`, on which a coordinator tries each other copy once.

**Rejected.** Status 503, which coordinators already retry: they would restore the terms on the same full disk again for 5 seconds.

**Cost.** Below the level at which writes resume, each disk sample still evicts unused terms, so searches there restore them again. Scrolls and points in time cannot change their copy.

**Tests.** `DiskBudgetTest.cachedFilesMayUseAllSpaceAboveTheFloodStage` and `FileBudgetsTest.searchIsRefusedBeforeItsRestoredTermsReachTheFloodStage`.
