# expiry-3: A refused clone replaced the running node's log position record

**Found by** the independent check of recent changes, with a clone that shared `path.runtime`. After a later crash the node had no final position, so its shard waited for the other copy.

**Cause.** `LogPositionRecord.beginRegistration` replaced the file without the lock of clone-1.

**Fix.** It takes that lock, and writes nothing without it.

**Test.** `LogPositionRecordTest.registrationOfACloneKeepsTheRecordOfTheRunningProcess`.
