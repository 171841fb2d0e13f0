# last-1: A retry overwrote a later write whose key a pipeline had changed

**Found by** the independent test of the last fixes, as a regression against 0.4.0. A bulk had two versions of one document, and the first waited for a missing pipeline. The statuses were
`[429, 201]`, so the retry replaced the newer version.

**Cause.** `PipelineRunner.deferLaterWrites` compared the deferred item's index and id from before its pipeline with the later item's from after it. The deferred item's final key is unknown.

**Fix.** After a deferred item, a later one with an id is deferred too if a pipeline changes its index or id.

**Cost.** Such items wait although they may be other documents. Items with generated ids, and those that keep their key, do not.

**Not covered.** A later item that keeps its key, such as a delete, still overtakes a deferred one whose pipeline would have given it that key.

**Test.** `IngestPipelineIT.defersALaterWriteWhoseKeyAPipelineChanges`, written with the fix. The failure was seen only with the finder's script.
