# resend-1: After a failover and a rollover, a stored bulk got 503

Found by the independent test of the fixes of resends. winston then stored 100 lines twice, where 0.4.0 answered 201. No release has this bug.

**Cause.** The fix of suspects-1 made the rollover of a data stream raise the alias epoch. A new primary gives no result for a write of an earlier term and epoch, because its name may no longer show the index. A rolled-over index is still shown.

**Fix.** Such a rollover records its epoch in `index.write.rollover_epoch`, and any other raise removes or outdates that. A stored write of the epoch just before gets its result, from a primary and from an archive; new writes are still refused.
Earlier releases store the key and ignore it, which only keeps their 503.

Aliases with `is_write_index` keep the 503 that they had in 0.4.0: two aliases of one index can raise its epoch from 0 concurrently, so the record could hide a real move.

**Test.** `AliasScenarioTest.writeThatSurvivesAPromotionDuringARolloverIsAcknowledgedUnlessItsIndexIsRemoved`.
