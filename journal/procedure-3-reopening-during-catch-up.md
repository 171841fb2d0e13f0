# procedure-3: Replacing a lost controller after a recent snapshot ended the quorum

**Found by** the independent test of the operator's procedures. `PUT /_cluster/controllers/NEW` and every later request got 503.

**Cause.** Two close snapshots made the new voter open its directory again before that was current. Its new gate waited for the lost controller.

**Fix.** That of procedure-5: a reopened directory continues its catch-up.

**Test.** `RaftGroupTest.replacementOfALostVoterResumesItsCatchUpAfterARestart`.
