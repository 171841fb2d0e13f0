# leads-8: A copy that fails while it awaits admission blocks its shard

**Found by** the independent test of the leads. Without a quorum, a replica caught up and was killed. Writes and gets got 503.

**Cause.** The primary requested the admission without a quorum. Such a request can commit at any later time, so the copy stayed required.

**Fix.** The primary requests an admission only after a linearizable read of the metadata that began after the copy became required. Until
then it can drop the copy by itself.

**What cannot be fixed.** If the quorum ends between that read and the commit, the primary cannot know whether the copy is in sync, and must wait
for it. No protocol closes that round trip: the last message of any admission can be the one whose answer is lost.

**Cost.** One round trip to the controllers per admission.

**Test.** `LastingFaultScenarioTest#copyThatFailsDuringItsAdmissionWithoutAQuorumBlocksNoWrite`. For the remainder,
`KnownLimitScenarioTest#copyThatFailsAfterItsAdmissionWasRequestedBlocksWritesWithoutAQuorum` asserts the stated limit.
