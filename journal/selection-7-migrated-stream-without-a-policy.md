# selection-7: The copies of a migrated data stream do not expire

Found by an independent test of the fix of [shipper-1](shipper-1-migrated-stream-types.md), which caused it.

**Cause.** The copies are plain indices, to which the built-in template and its policy do not apply.

**Open.** No fix has been tried. The operator deletes them, or installs a matching template.

**Test.** `ExternalClientsIT.documentedMigrationKeepsTheBuiltInPolicy` expects the failure.
