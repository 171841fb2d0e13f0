# leads-3: A process on a copied directory evicted the running node

**Found by** the independent follow-up of leads. Writes that were acknowledged just before the registration were lost, under green
health.

**Cause.** `NodeRegistry` refused a name in use only for another disk id, which a copy keeps.

**Fix.** A registration from another address is refused while the registered node is reachable. That alone would block a node for
ever whose address changed during a restart of the whole cluster: its heartbeats without an incarnation kept its predecessor live.
They now count only from the registered address.

That left a clone waiting, to register at the original's first absence. So a process now pings the registered address first. If the incarnation
that its directory names answers there, under the same leader and term, it records incarnation 0, which no controller trusts, and exits. Without the
comparison of leaders, a copy of a whole running cluster would have refused to start. And if an old copy does register, the controller remembers
the original disk as it does after a start on an empty one (operator-10), so that disk is trusted again when it returns.

**Cost.** A node that returns at a new address waits until its predecessor is absent, and up to 1 s for the ping. The answer to a ping has two
new fields; an original on 0.2.0 sends none, and is not detected.

**What cannot be detected.** A clone that never reaches the original, and holds the last log position that the original reported. In one run the
original was cut off and acknowledged more writes; in another it lost power and its disk was moved. The clone and the controllers see the same in both, so a
rule that distrusts the first refuses the intact disk of the second. Since 0.4.0 neither is promoted alone: with other candidates by the rule of known-1, and as a sole
candidate because the node's address has changed without a final position. The only node of a cluster is exempt, since its copy is a cluster of its own, and a container changes
its address at each start. A clone at the original's address counts as an image.

**Test.** `PromotionTest.processOnACopiedDirectoryDoesNotReplaceTheRunningNode` and `diskIsTrustedAgainAfterAStartOnAnOldCopyOfIt`;
`ControllerClusterTest.processOnACopyOfARunningNodeStopsAndItsDirectoryIsNotTrustedLater`, `copyOfAWholeRunningClusterRegisters` and
`nodeRegistersAtANewAddressAfterARestartOfAllNodes`. `PromotionTest.soleCandidateAtAnotherAddressNeedsAFinalPosition`.
