# membership-1: A sole voter exited because its new peers had a wrong `cluster.name`

**Found by** a review of earlier fixes, and shown by the test below. Its message advised erasing the only directory with data.

**Cause.** The check of operator-6 counted every refusal that ends in "the clusters differ".

**Fix.** Only a peer with another cluster uuid counts.

**Test.** `ControllerClusterTest.soleVoterContinuesWhileItsNewPeersHaveAnotherClusterName`.
