# controller-1: A lifecycle deletion committed after a change that forbade it

Found by the independent test of the controllers and the catalog. While a deletion waited for a paused node, the policy was
extended or detached. That was acknowledged, and the index was then deleted.

**Cause.** The transaction had no condition on the policy or on the settings that its plan had read.

**Fix.** Every catalog transaction is conditional on two lock entries, and rewrites one (`CatalogTransaction`). Any catalog
change since the plan makes it run again on the new metadata.

**Rejected.** Recording what each plan reads gives fewer conflicts, but a pattern reads all indices anyway, settings have no
version, and new kinds of condition would work only after finalization.

**Cost.** Unrelated catalog changes, other than creations, now commit one at a time. Writes, dynamic fields and shard state
do not take the lock. A settings change through a node of release 0.2.0 does not take it either, so the guarantee starts when
every node is upgraded.

**Test.** `CatalogTest.keepsIndexWhosePolicyIsDetachedDuringItsDeletion`.
