# A policy from a snapshot of 0.1.0 removed replicas

**Found** while [upgrade-6](upgrade-6-stored-allocation-drops-replicas.md) was fixed, and listed as a known issue.

**Cause.** The finalization removes the `number_of_replicas` that 0.1.0 stored without effect, but a restore stored it again.

**Fix.** It is removed from the description of a release before 0.4.0, which lacks a trailing field, when that is read. A snapshot that this release takes below level 3 omits it.

**Not fixable.** A snapshot that 0.4.0 took at level 2 has the same bytes as one from level 3, where the action is intended. That release applied such a policy after its finalization anyway.

**Test.** `RestoredPolicyIT`.
