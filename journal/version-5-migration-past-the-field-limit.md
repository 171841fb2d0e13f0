# version-5: A migrated data stream omitted values past the field limit

Found by an independent test of the first fix of [shipper-1](shipper-1-migrated-stream-types.md). Two backing indices with 700 fields each exceeded the limit of their one target, so the last fields became explicit and took no variants.

**Cause.** That fix merged all backing indices into one mapping.

**Fix.** Each backing index has its own target.

**Test.** `ExternalClientsIT.documentedMigrationKeepsTheFractionsOfADataStream`.
