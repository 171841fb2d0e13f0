# resend-2: One flipped bit lost all ids of a batch that had an id with U+FFFD

Found by the independent test of the fixes of salvage. No release has this bug.

**Cause.** The fix of columns-4 rejects a repair after which a key has invalid UTF-8, and recognized that by U+FFFD in the decoded key. A valid id can have that character.

**Fix.** It tests the bytes of each key for valid UTF-8. An id with U+0000 still prevents the repair, since it cannot be told from a zeroed sector; the salvage reports that loss.

**Test.** `SalvageSweepTest.damagedByteBesideIdsWithAReplacementCharacterIsRepaired`.
