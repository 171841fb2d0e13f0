# controller-10: Concurrent catalog changes were not serializable

Found by the independent test of the controllers and the catalog. A template was stored while its component was deleted, two
overlapping templates were both stored, a deleted data stream left a backing index, and a settings change by pattern got 404.

**Cause.** A transaction had conditions only on what it wrote.

**Fix.** That of controller-1. The lock conditions come first in a transaction, so an outdated plan is made again instead of
failing on a deleted index. Named rollovers are in controller-8.

**Remains.** A rollover is two transactions. One that loses against a concurrent rollover with another body, or whose
conditions then no longer hold, leaves its empty index. It is not deleted, because a client may have written to it by name.

**Test.** `CatalogTest.keepsPolicyThatGetsAnIndexDuringItsDeletion`.
