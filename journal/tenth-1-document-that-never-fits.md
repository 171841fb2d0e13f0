# tenth-1: a document that never fitted its pipeline got 429 for ever

**Found by** the independent test of the fix of [connectors-8](connectors-8-trees-of-nested-objects.md), which caused it. So did the rest of its bulk. With 1 GB of heap, 27 KB sufficed through a `foreach` of copies.

**Cause.** Overwritten copies stayed reserved. And only the last reservation decided between 413 and 429, although the document's earlier ones had taken the memory.

**Fix.** The periodic measurement of a document's growth deducts the copies that are gone. A document whose own working memory exceeds three quarters of the limit gets the 413.

**Test.** `IngestPipelineIT.failsOnlyTheDocumentThatNeverFits` and `releasesTheCopiesThatAPipelineOverwrites`, which failed before.
