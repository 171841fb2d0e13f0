# catalog-1: One removed node confirmed a deletion for its whole in-sync set

A lead of the independent test of the controllers, shown by a unit test. After the removal of one node of an in-sync set, the
name of a deleted index was free, although no node of the set knew of the deletion.

**Cause.** Every write needs all in-sync copies, so one stopped copy is enough. But a removal only shows that the controllers
do not reach the node: it can still run together with the others.

**Fix.** The name stays reserved until one node of the set confirms, or all are removed.

**Cost.** After the loss of several nodes, the name is free only after the last removal, or with `accept_data_loss=true`.

**Test.** `CatalogTest.reservesNameUntilEveryNodeOfAnInSyncSetIsRemoved`.
