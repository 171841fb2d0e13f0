# replica-2: A write through a moved alias exceeded its `timeout` by 5 s

**Found by** a developer's reading of the waits on the write path, after a tester had once seen a write with `timeout=300ms` take 5.4 s. Whether that run had this cause is unknown.

**Cause.** When a primary refuses a write because its alias has moved, the coordinator fetches the metadata. If it could not reach the controllers, it waited for that request's own timeout of 5 s.

**Fix.** That wait has the same limit as the resolution of an index: the write's `timeout`, and at least 1 s.

**Test.** `MetadataChangeIT.writeThroughAMovedAliasEndsWithItsTimeoutWithoutTheControllers`.
