# migration-2: A copy from release 0.2.0 did not find values that differ from their field's dynamic type

Found while fixing [shipper-2](shipper-2-migrated-seqstore-stream.md). The string `timeout` in a dynamic `long` field was in the copy's `_source`, but no query found it.
Neither did a query find the members of a path that also had scalars.

**Cause.** The mapping response of 0.2.0 does not tell dynamic fields from explicit ones, so all were explicit in the copy.

**Fix.** A path with several types in `_field_caps` is dynamic, and `_mapping/field` has the members that `_mapping` omits. The script lists both as dynamic.

**Wrong guess.** The bug first counted as unfixable without probing queries, because only the mapping and the documents were considered.

**Cost.** 0.2.0 reports no earlier mappings. If `dynamic` was turned off above a field with variants, the script exits 1, and the source must be upgraded first.

**Test.** `ExternalClientsIT.documentedMigrationKeepsTheVariantsOfThePreviousRelease`.
