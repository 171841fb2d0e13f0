# selection-3: The migration script changed answers if backing indices differed in a type

Found by an independent test of the first fix of [shipper-1](shipper-1-migrated-stream-types.md). A `long` and a `float` became `double`, which merged integers above 2^53, and a `date` beside a `text` kept only one type.

**Cause.** That fix merged all backing indices into one mapping.

**Fix.** Each backing index has its own target.

**Test.** `ExternalClientsIT.documentedMigrationKeepsTheFractionsOfADataStream`.
