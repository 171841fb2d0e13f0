# operator-12: Three configured controllers ran with one voter

**Found by** the independent test of the operator tools. A single node was grown to three, and the loss of its disk lost all metadata.

**Cause.** `cluster.controllers` only names the first voters of an empty log. The two new controllers were confirmed as non-voters, and
stayed so.

**Fix.** A controller that its own list names, that a leader does not count, and whose log is empty sends the request of `PUT
/_cluster/controllers/NAME` itself. No message or format changes, so it also repairs a cluster of 0.2.0 when those nodes are upgraded.

**Rejected.** A leader that adds every configured name would undo a removal, because the documented replacement updates the list last. It
would need a record of removals, which clusters of 0.2.0 lack. The empty log is that record: a removed voter has entries.

**Cost.** A removed controller that is erased, and started with a list that still names it, becomes a voter again.

**Test.** `ControllerClusterTest.configuredControllersOfAFormerSingleNodeBecomeVotersUntilTheyAreRemoved`.
