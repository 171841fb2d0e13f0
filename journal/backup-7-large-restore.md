# backup-7: A snapshot with over 4 MiB of templates or fields could not be restored

Found by the independent test of backup. The restore got 400 for the size of its transaction.

**Cause.** All global state and aliases went into one transaction, and dynamic fields were part of the uncompressed mapping.

**Fix.** Global state is split by size, and aliases go with their indices. A mapping over 2 MiB is created without its dynamic fields, which follow in the compressed form that the original index used.

**Cost.** Global state over 2 MiB is not restored atomically. Repeating the request completes it.

**Test.** `RestoreIT.restoresGlobalStateLargerThanATransaction`, `restoresDynamicFieldsLargerThanATransaction`.
The second also passes without the fix, so only the original case shows that half.
