# procedure-5: A restart of a lost controller's replacement ended the quorum

**Found by** the independent test of the operator's procedures, which killed the new voter while it received the log.

**Cause.** Only a current directory had a record in `path.runtime`. A member that restarted during its catch-up asked all voters again, the lost one too.

**Fix.** From the opening of its gate, a member with a replaced directory records its writes and the entry that it must reach. If the directory
has all those writes at a start, the gate opens with that entry, which is the state that a pause would have left. The record also replaces that of the
previous disk, which could otherwise return as current although the member has voted since.

**Rejected.** Making a non-voter's empty directory current: it could elect itself from an early list of voters. Raft learners need a new log format.

**Cost.** A longer record, which 0.2.0 reads as that of a replaced directory. A reboot during the catch-up still waits for the lost controller (known-34).

**Test.** `RaftGroupTest.replacementOfALostVoterResumesItsCatchUpAfterARestart` and `voterThatIsErasedAgainDuringItsCatchUpWaitsForAllOthers`.
