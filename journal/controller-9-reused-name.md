# controller-9: Only one node could reach a name that was reused at a new address

**Found by** the independent test of the controllers. The quorum ended with a stop that `safe_to_stop` allowed.

**Cause.** The configured address always overrode the committed one, so that a whole cluster can move.

**Fix.** Where the two differ, the one that answers is used. Raft probes them in `VoterAddresses`, and a node alternates between them after
a failed poll.

**Rejected.** Preferring the committed address breaks a move of the cluster. Polling both breaks a list of host names: both addresses then
lead to one process, where each poll replaces the other.

**Cost.** Two status requests per second for each voter with two addresses.

**Test.** `ControllerClusterTest.controllerNameIsAddedAgainAtAnotherAddress`.
