# segments-3: One aggregation filled the disk, and writes stayed refused

**Found by** the independent test of search segments: `cardinality` on a trace id took a disk from 76% to 100%, and got 500.

**Cause.** `.restored` files were written without a look at the free space, and stayed until a merge or a restart.

**Fix.** They are a cache of the [disk budget](limits-3-full-disks-prevent-deletion.md). `MappedReads.runGuarded`, which encloses every read, pins those of its segments. The oldest
unpinned ones are evicted before another file or a write would come near the flood stage. A search whose pinned files do not fit gets 429, and a pattern keeps scanning instead.

**Rejected.** Only refusing: the files of one failed search would still stop later writes, and that search could never succeed. With eviction, the original case answers 200 and leaves the disk at 85%.

**Cost.** Two atomic operations per segment and guarded read, not measured. Evicted terms are restored again.

**Tests.** `FileBudgetsTest.restoredTermsYieldToLaterSearchesAndToWrites`, `.restoredTermsStayWhileASearchReadsThem` and `.searchIsRefusedBeforeItsRestoredTermsReachTheFloodStage`.
