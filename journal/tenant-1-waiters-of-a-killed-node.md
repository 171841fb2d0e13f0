# tenant-1: One killed node blocked all catalog changes for minutes

Found by the independent test of tenants, before the release. A node was killed while it created 60 indices with a template alias.
No node could then create an index or delete a user for 162 s.

**Cause.** Each conflicting transaction had an entry in the queue. Entries had no owner, so each took its own timeout of 3 s.

**Fix.** An entry is named after its process, and one timeout removes all entries of that process. Changes resumed after 4 s.
A lock that admits one transaction per process was rejected: without a quorum, its holders would time out one after another.

**Cost.** A plan that takes over 3 s also costs the other transactions of its node their positions.

**Test.** `CatalogTest.removesAllWaitersOfACrashedProcessAtOnce` and `namesItsWaitersAfterItsProcess`.

## The timeout of the write

A write's `timeout` began only once its index existed: without a quorum, `timeout=100ms` took 7 s.

**Fix.** The resolution of a target ends with the `timeout`, but not before 1 s, and the shard gets the remainder. The creation continues, since other
writes share it. Later slices of the bulk do not wait for that target again.

**Rejected.** Applying the default of 30 s too. A shipper's bulk that creates many indices would get 503s where it succeeded before, and some shippers discard those items.

**Test.** `AutoCreationTimeoutIT`.
