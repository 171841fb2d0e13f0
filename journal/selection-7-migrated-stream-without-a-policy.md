# selection-7: The copies of a migrated data stream did not expire

Found by an independent test of the fix of [shipper-1](shipper-1-migrated-stream-types.md), which caused it.

**Cause.** The copies are plain indices, to which the built-in template and its policy do not apply.

**Fix.** The script gives each copy the policy and the `skip` setting of its source, and marks it as rolled over, without which a policy with a rollover never deletes it.
OpenSearch has no such policy, so its copies take that of the new data stream.

**Cost.** The age of a copy starts again, as after a restore.

**Tests.** `ExternalClientsIT.documentedMigrationKeepsTheBuiltInPolicy` and `documentedMigrationKeepsEverySource`.
