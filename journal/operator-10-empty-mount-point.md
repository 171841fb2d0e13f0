# operator-10: After one start on an empty mount point, the intact disk is never trusted again

**Found by** the independent test of the operator's procedures. Each shard needed `promote-stale --accept-data-loss`.

**Cause.** The controller kept only the last disk of a node.

**Fix.** It keeps the id, incarnations and log position of each replaced disk while that holds a candidate. If the disk returns and passes the
usual checks, those candidates are trusted again, without evidence, so all are compared. No write was acknowledged without them.

**Rejected.** Restoring `oldestTrustedIncarnation` also trusts the copies that were admitted on the other disk, and an admission that is still in flight.
The candidates of the returned disk get an unused, higher incarnation instead, so that one lower bound still suffices.

**What the simulator found.** The first version forgot the disk when it returned, so a power loss before the node had recorded its new incarnation
lost the trust again (seed 510082002).

**Cost.** A field at the end of the node's registration. A controller of 0.2.0 drops it, and the disk is then distrusted as before.

**Test.** `PromotionTest#diskIsTrustedAgainAfterStartsOnEmptyDisksUnlessItIsAnImage`, `#returnedDiskIsNotTrustedForACopyThatWasAdmittedOnAnother`.
