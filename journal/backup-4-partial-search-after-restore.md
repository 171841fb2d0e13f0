# backup-4: A search after a restore returned part of the documents

Found by the independent test of backup. A count directly after the restore had 42% of the documents.

**Cause.** `_mapping` opened a view of the blocked index, and searches reused its barrier for 1 s.

**Fix.** The restore refreshes an index before it removes the block.

**Test.** `RestoreIT.viewFromDuringTheRestoreIsNotUsedAfterIt`.
