# rebuild-1: A node deleted the last files of a shard when the quorum returned

**Found by** the independent check of the fix of replica-3. The files survived the outage, and were deleted 2 s after the controllers restarted.

**Cause.** A new leader confirms the metadata from before the outage until it has detected the dead nodes. The cleaner asked every second, so it always met that interval.

**First fix,** replaced by the barrier of [resign-3](resign-3-watermark-passed-during-an-outage.md). After waiting over 5 s for a confirmation, the cleaner deletes nothing for a minute.

**Its limit.** A retention period that ends within seconds of the loss of the other copies, or of the controllers' return, still precedes the detection. A minute covers a `cluster.node_timeout` below 15 s.

**Test.** `DetachedCopyScenarioTest#returningQuorumThatHasNotNoticedTheLossOfTheOtherCopiesDeletesNoFiles`.
