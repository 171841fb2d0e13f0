# open-28: Each version of a tail took heap that no budget counted

**Found by** a [rolling restart](677-returning-nodes.md) in which queued searches retained tails. Sealed tails have [counted](645-port-of-the-indexing-pipeline.md) since, but once for all their versions.

**Cause.** Each version has its own captured fields and live bits, so 500 scrolls of a tail with 1,000 fields could keep about 80 MB.

**Fix.** Scrolls and points in time are [charged](segments-4-scrolls-retain-deletions.md) for their version.

**Not covered.** The columns that a running search derives from a superseded version are not charged to it. They are released when it ends.
Four attempts to end a node with 256 MB that way failed, without a full collection: 64 clients aggregated eight keywords with 20 values each during continuous writes, on 8 and 32 processors.

**Test.** `SearchMemoryAccountingTest.viewReportsWhatLaterVersionsReplace`.
