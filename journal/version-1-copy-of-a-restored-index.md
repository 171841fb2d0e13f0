# version-1: An index that was restored at feature level 1 changed its answers in its next copy

Found by the independent test of the fix of field-7. After a second snapshot and restore, or a migration, earlier documents matched on a later multi-field.

**Cause.** Such an index has the latest mapping as version 0. Both copies took version 0 as the one that redefines no dynamic field.

**Fix.** A restore takes the version that keeps the most dynamic fields. The migration script skips leading versions without documents.

**Test.** `ExternalClientsIT.copiesOfAnIndexRestoredBeforeTheFinalizationKeepItsMappingVersions`.
