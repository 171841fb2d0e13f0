# controller-11: A controller that did not vote counted toward the quorum

**Found by** the independent test of the controllers. `safe_to_stop` and a voter removal allowed a step that ended the quorum.

**Cause.** Both counted heartbeats, not Raft.

**Fix.** The leader asks each voter for its Raft status, and appends the inactive ones to the membership. A silent voter delays
the answer by 500 ms.

**Test.** `ControllerClusterTest.voterRemovalDoesNotCountALiveNodeThatDoesNotVote`.
