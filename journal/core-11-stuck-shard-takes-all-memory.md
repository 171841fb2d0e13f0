# core-11: Writes for one stuck shard made healthy shards answer 429

Found by the independent test of the core. 70% of small writes were refused.

**Cause.** Waiting writes filled the node's one memory limit. The reserve of each shard applied only after that check.

**Fix.** `AdmissionBudget` lets a shard that holds less than 256 KiB exceed the limit by half.

**Cost.** Up to 1/32 of the heap more for writes on primaries.

**Test.** `WriteAdmissionTest.stuckShardLeavesMemoryForAnother`.
