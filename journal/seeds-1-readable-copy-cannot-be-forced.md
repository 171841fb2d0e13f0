# seeds-1: a readable copy could not be forced

**Found by** simulator seed 8100046672, in which both nodes returned to images from before a forced promotion. It was a regression from the second fix of links-2 that no release had.

**Symptom.** The shard stayed red. `allocate_stale_primary` was refused on either node, because the copy "has failed since its copy was checked", and `allocate_empty_primary` because it was readable.
The same happened to a replica that was being rebuilt on a new disk when the primary's disk was lost.

**Cause.** The leader took the flag `failed` of a candidate for a corruption after the check. The flag also marks a candidate whose files are readable, but are not the admitted ones.

**Fix.** `PromotionConditions` says whether the flag was set at the check, and the leader refuses only if it has been set since. No release has that record, so its new field needs no feature level.
Refusing only beside an earlier release was rejected: the shard would stay red until the upgrade ends.

**Cost.** While a node of an earlier release is registered, such a copy starts empty if it is also found corrupt during the command, as in 0.4.0. Its files are detached, not deleted.

**Tests.** `ForcedPromotionScenarioTest#candidateOnAnImageOfAnEarlierHistoryCanBeForced` and `#candidateThatWasBeingRebuiltWhenThePrimaryWasLostCanBeForced` failed without the fix.
