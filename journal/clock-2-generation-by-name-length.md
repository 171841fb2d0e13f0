# clock-2: Restoring an earlier index with a longer name took the write index from its alias

The independent test of the fix of analyzer-2 found it. After a restore of `app-2026.12.01-000001` beside `app-000002`, writes got 400, and the policy later deleted the live index.

**Cause.** Generations were ordered by the length of the whole name.

**Fix.** Only the parts after the last `-` are compared.

**Test.** `RestoreIT.earlierGenerationWithALongerNameLeavesTheWriteIndex`.
