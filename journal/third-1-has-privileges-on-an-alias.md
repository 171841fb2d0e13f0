# third-1: `_has_privileges` denied a write through an alias that succeeds

**Found by** the independent test of the fixes to access. It was a regression from the fix of access-15 that no release had.

**Cause.** The check required every index of an alias for each privilege, but a write needs only the write index.

**Fix.** The privileges of writes are checked on that index. `delete` still needs all, as `_delete_by_query` does.

**Test.** `TenantIndicesIT#reportsAWriteThroughAnAliasByItsWriteIndex` failed without the fix.
