# tools-6: Two releases converted one log of 0.1.0 differently

**Found by** the independent test of the tools. One controller had first started on 0.2.0, and it or the others then exited at every start.

**Cause.** The fix of indexing-10 changed the conversion, which each controller runs by itself at the same Raft index.

**Fix.** The conversion is that of 0.2.0 again. The leader adds the mapping version of indexing-10 in the entry of the first registration, which
precedes every write.

**Limit.** If a leader of 0.2.0 commits that registration, the upgrade is one of 0.2.0, with indexing-10.

**Test.** `ControllerMigrationTest.convertsExactlyAsTheEarlierRelease` and `firstRegistrationAddsAMappingVersionForLaterOperations`.
