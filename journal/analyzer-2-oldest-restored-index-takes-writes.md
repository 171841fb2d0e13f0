# analyzer-2: The oldest restored index became the write index

Found by the independent test of the fix of retention-4, which caused it. The indices of a rollover alias were restored oldest first.

**Cause.** The restore took any only member for the live index.

**Fix.** It does not mark one that the snapshot has beside another write index, or whose name precedes a restored one. It restarts its age instead.

**Test.** `RestoreIT.oldestRestoredIndexDoesNotBecomeTheWriteIndex`.
