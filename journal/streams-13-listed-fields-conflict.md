# streams-13: `PUT _mapping` with `_restored_fields` conflicted with itself

**Found by** the independent test of streams. More than 32 listed fields for two indices got `metadata_version_conflict_exception`.

**Cause.** The changes of each index were planned from the same metadata, so each created the same field set, and the second creation failed its condition.

**Fix.** The transaction has each write of an entry once. A set that exists is required instead of rewritten, which could fail the condition of another index in the same way.

**Test.** `LargeInputIT.putsListedFieldsIntoTwoIndices`.
