# tooling-2: One clock that was ahead made `wait_for_snapshot` delete writes that were in no snapshot

The independent test of the operator's tools found it. A snapshot from a node whose clock was 8 h ahead seemed to follow the delete phase, and restored 500 of 1,000 documents.

**Cause.** The start time of a snapshot, which one clock gives, was the only evidence that it had every write.

**Fix.** That of [archive-2](archive-2-snapshot-lacks-last-writes.md): only equal sequence numbers permit the deletion. The start time can still delay it, so that the retention of the snapshot counts from the delete phase.

**Cost.** None beyond that fix.

**Test.** `ExpiryPlannerTest.snapshotWhoseClockIsAheadPermitsNoDeletionOfLaterWrites`.
