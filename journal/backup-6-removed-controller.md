# backup-6: After a power loss, the controllers waited for a removed one

**Found by** the independent test of backup and upgrade. The removal was in the log of 0.1.0, but in no snapshot.

**Cause.** Only a snapshot showed the gate that a change of the voters was committed.

**Fix.** The gate also applies the commit rule of Raft: a majority of the new voters has the change, and is still in the term of the last
entry. That covers a power loss before the snapshot in this release too.

**Rejected.** Without the condition on the term, the change could be one that a later leader has replicated but not committed, which the
removed voter may still overwrite.

**Test.** `RaftGroupTest.rebootedVotersDoNotWaitForOneWhoseRemovalIsInNoSnapshot`.
