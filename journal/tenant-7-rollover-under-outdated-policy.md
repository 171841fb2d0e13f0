# tenant-7: A policy rolled over an index that it did not manage

**Found by** the independent test of the catalog.

**How it showed.** An alias moved while a policy's rollover waited for shards. The new write index was rolled over by the conditions of the old one, and its own
policy then deleted it, in 12 of 12 runs. An acknowledged `index.lifecycle.skip` or policy change was ignored too.

**Cause.** The step passed only the alias and the conditions, and a rollover starts again when the write index changes. controller-1 had made the policy a condition
of the deletion, but not of the rollover.

**Fix.** Each attempt and both transactions require the same index, alias and conditions, and no `skip`.

**Cost.** An abandoned rollover leaves its empty successor, which the next rollover of that index uses.

**Test.** `LifecycleApiIT#abandonsARolloverWhosePolicyNoLongerApplies`.
