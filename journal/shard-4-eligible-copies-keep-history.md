# shard-4: Two eligible copies at the flood stage kept history for each other

**Found by** the independent test of one shard, as a gap in storage-2. The shard stayed red after the retention period was lowered.

**Cause.** A copy without a session kept its history for every candidate that was not started, without a time limit. Neither copy could be admitted before it had compacted.

**Fix.** An eligible copy counts for the retention period, like any other that is out of sync. Compaction removes no acknowledged state, so both remain candidates.

**Cost.** After that period an eligible copy can need a file copy, if the one that compacted is promoted.

**Test.** `RetentionScenarioTest#eligibleCopiesAtTheFloodStageDoNotRetainHistoryForEachOther`.
