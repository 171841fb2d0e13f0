# replication-12: New tombstones expire after a forced promotion

**Found by** the independent test of replication. An older external version revived a document 3 s after its delete.

**Cause.** The expiry limit kept a sequence number of the old history.

**Fix.** Tombstones last for `index.gc_deletes` after a forced promotion too: a new history resets their expiry.

**Cost and limits.** None.

**Test.** `RetentionScenarioTest#tombstoneOfANewHistoryDoesNotExpireByTheNumbersOfTheOldOne`.
