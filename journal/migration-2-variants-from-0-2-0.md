# migration-2: A copy from release 0.2.0 does not find values that differ from their field's dynamic type

Found while fixing [shipper-2](shipper-2-migrated-seqstore-stream.md). The string `timeout` in a dynamic `long` field is in the copy's `_source`, but no query finds it.

**Cause.** The mapping response of 0.2.0 does not tell dynamic fields from explicit ones, so all are explicit in the copy.

**Open.** An index that maps the field explicitly has the same mapping and documents, and does not find the value, so no rule on those two is right for both.
Probing each field of the source with queries has not been tried. A source that is upgraded first lists its dynamic fields.

**Test.** `ExternalClientsIT.documentedMigrationKeepsTheVariantsOfThePreviousRelease` expects the failure.
