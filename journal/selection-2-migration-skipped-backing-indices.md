# selection-2: The migration script skipped a backing index with another type

Found by an independent test of the first fix of [shipper-1](shipper-1-migrated-stream-types.md). Its advice to repeat the copy under another name duplicated the other backing indices. It now prints a command for the skipped index alone.

**Cause.** That fix merged all backing indices into one mapping.

**Fix.** Each backing index has its own target.

**Test.** `ExternalClientsIT.documentedMigrationKeepsTheFractionsOfADataStream`.
