# streams-14: A restore left a live alias without a write index

**Found by** the independent test of data streams. The snapshot had an alias of two indices. One was deleted, writes went to the other, and the restore of the first stopped them.

**Cause.** A live index that the snapshot has without the write role was treated as restored, and its alias as one for reads.

**Fix.** Only an index that a restore has added counts so. A live one gets `is_write_index: true`, as the manual says.

**Cost.** That also happens to an alias that is only read, and no policy deletes the index while it has the role.

**Test.** `RestoredMembersTest.liveIndexKeepsTheWriteRoleAlthoughItsSnapshotHasNone`.
