# clock-3: Restoring generations in the order 2, 1, 3 leaves generation 2 as the write index

The independent test of the fix of analyzer-2 found it, on an alias without `is_write_index`. A write can then duplicate an id of generation 3. Release 0.2.0 refused such writes.

**Cause.** Since retention-4, a restore marks the present write index. The next restore cannot tell that mark from a user's.

**Fix.** A member records its origin, as described in retention-4. A data stream had the same fault.

**Test.** `RestoreIT.latestRestoredGenerationIsTheWriteIndex`.
