# last-1: A retry overwrote a later write whose key a pipeline had changed

**Found by** the independent test of the last fixes, as a regression against 0.4.0. A bulk had two versions of one document, and the first waited for a missing pipeline. The statuses were
`[429, 201]`, so the retry replaced the newer version.

**Cause.** `PipelineRunner.deferLaterWrites` compared the deferred item's index and id from before its pipeline with the later item's from after it. The deferred item's final key is unknown.

**Fix.** After a deferred item, a later one with an id is deferred too if a pipeline changes its index or id.

**Cost.** Such items wait although they may be other documents. Items with generated ids, and those that keep their key, do not.

**Second fix.** A later item that kept its key, such as a delete, still overtook a deferred one whose pipeline would have given it that key. Now a later item also waits if it has the deferred id in any index, or if it is a delete
or an update. An item that only follows a deferred one counts as another destination of a held bulk.

**Rejected.** Deferring every later item with an id. A shipper that gives each line an id and retries little, as Fluent Bit and Vector do by default, would lose healthy lines behind one that waits ([lines-2](lines-2-missing-pipeline-stops-other-lines.md)).
Doing that only behind an item without an id was built and undone for the same reason: `DocumentApiIT.failsBadBulkItemsAlone` showed a healthy line with 429, which 0.4.0 stored.

**Not covered.** A pipeline sets the id of the deferred item, and a later `index` or `create` names the new id and keeps it.

**Why that stays open.** The pipeline does not exist yet, so the node cannot tell this bulk from one whose items are different documents, and must answer both alike. `[429, 201]` lets the retry overwrite.
`[429, 429]` is the rejected option above, and `[400, 201]` drops the first line. The retry is a new request that does not refer to the first, so it cannot be ordered afterwards either.
An overwrite needs an earlier `index` or `update`: a retried `create` gets 409. After a later `create`, the document ends as it would have in order, but that item got 201 instead of 409.
`KnownWriteBugsIT.keepsALaterWriteToTheIdThatAMissingPipelineWouldSet` is the expected failure.

**Test.** `IngestPipelineIT.defersALaterWriteWhoseKeyAPipelineChanges`, written with the fix. The failure was seen only with the finder's script. For the second fix,
`defersOnlyTheLaterWritesThatCanReachTheDocumentOfADeferredId`.
