# archive-1: A policy that keeps its archives deleted an index that it never archived

The independent test of the archive found it. With `delete_searchable_snapshot: false`, an index that reached the delete age before its upload had finished was deleted, and no copy remained.

**Cause.** The planner preferred the deletion to the archive request, and took the age as proof that the earlier phase was complete.

**Fix.** `ExpiryPlanner.decideDeletion` now decides every automatic deletion, for the poll, the transaction and `_ilm/explain`. It waits until the metadata names the archive, which is
uploaded only from write-blocked, settled shards. If the policy deletes the archive too, an overdue index still skips the upload.

**Cost.** While the store fails, such indices stay on the nodes.

**Test.** `ExpiryPlannerTest.overdueIndexIsArchivedBeforeItsDeletion`. `ExpirySimulationTest` runs random histories through the real planners, and judges each deletion by a separate
record of what clients asked for. With one fix of this series removed at a time, its 300 seeds failed for 10 of 12; scripted tests cover the other two. Its first version missed a removed write fence,
because a write too rarely fell between a plan and its commit. It now puts one there in a quarter of the steps.
