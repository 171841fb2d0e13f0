# leads-3: A process on a copied directory evicted the running node

**Found by** the independent follow-up of leads. Writes that were acknowledged just before the registration were lost, under green
health.

**Cause.** `NodeRegistry` refused a name in use only for another disk id, which a copy keeps.

**Fix.** A registration from another address is refused while the registered node is reachable. That alone would block a node for
ever whose address changed during a restart of the whole cluster: its heartbeats without an incarnation kept its predecessor live.
They now count only from the registered address.

**Cost.** A node that returns at a new address waits until its predecessor is absent. A clone that is left running registers then
too, and is judged like any old image.

**Test.** `PromotionTest.processOnACopiedDirectoryDoesNotReplaceTheRunningNode`,
`ControllerClusterTest.nodeRegistersAtANewAddressAfterARestartOfAllNodes`.
