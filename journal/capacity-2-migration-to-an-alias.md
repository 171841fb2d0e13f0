# capacity-2: The migration script wrote to an old index of an alias

Found by an independent test of the fix of [shipper-1](shipper-1-migrated-stream-types.md). The alias then returned one id twice.

**Cause.** The script took the last name as the write index, and `app-v9` sorts after `app-v10`.

**Fix.** `is_write_index` has precedence.

**Test.** `ExternalClientsIT.documentedMigrationWritesToTheWriteIndexOfAnAlias`.
