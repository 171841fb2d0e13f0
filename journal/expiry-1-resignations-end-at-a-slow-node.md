# expiry-1: Resignations for slow links ended at a slow node

**Found by** the independent check of recent changes, as a regression from the fix of link-1. Two replicas became slow one after the other, and one recovered. The other was primary by then, and
each write took 0.5 s for 5 minutes.

**Cause.** While both were slow, no copy had a fast link, so each resigned once. Each chose the replica with the highest checkpoint, so the role stayed with an arbitrary copy.

**Fix.** Such a resignation follows the cyclic order of node names, so the role returns to the first primary.

**Rejected.** Counting only recently removed copies for link-1. A primary cannot tell the two cases apart, and a time limit would only move the boundary.

**Cost.** If the first primary is itself one of two slow nodes, and the other recovers, it can resign again only after 5 minutes.

**Test.** `MembershipScenarioTest.resignationsThatFindNoFastLinkEndAtTheFirstPrimary`.
