# archive-12: A deleted mount kept its archive from expiring

Found by the independent test of the archive. A cluster deleted its mount and unregistered the repository within a second.

**Cause.** Releases are applied every second, and those of an unregistered repository were dropped.

**Fix.** A change of the registration first applies the releases of that repository. If the store fails, it logs that and goes on. Refusing was rejected, because a store that is gone could never be unregistered. So was keeping the releases, which would delete an archive long after, when the name is registered again.

**Cost.** With pending releases, the request waits for the store.

**Test.** `RepositoryLockIT.mountIsPinnedUntilItIsDeleted`.
