# shipper-1: The migration script changed the dynamic types of a data stream

Found by the independent test of clients. A `float` became a `long`, so `duration > 0` found nothing in the copy, and the script exited 0.

**Cause.** The script copied no mapping for a stream, so the first value in scroll order decided each type.

**Fix.** For each backing index, it adds the missing types to the write index as dynamic fields, and pins its bulks to that index. It skips a backing index whose numbers conflict with an
existing dynamic type, and exits 1. Copying the whole mapping would conflict with the target's template.

**Test.** `ExternalClientsIT.documentedMigrationKeepsTheFractionsOfADataStream`.
