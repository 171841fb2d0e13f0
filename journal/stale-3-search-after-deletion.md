# stale-3: A cut-off copy served searches after its index was deleted

**Found by** the independent check of recorded histories, as a suspicion that its trials did not confirm.

**Cause.** A copy reuses a read barrier for up to 1 s. A deletion needs the answer of only one copy per shard.

**Wrong guess.** That the deletion always waits longer for a cut-off node. It does for a silent one, but not if the connection is refused.

**Fix.** If an in-sync copy does not confirm the deletion, or a data node is absent, the deletion waits for the barriers to expire
before it releases the names and answers.

**Cost.** A deletion takes 1 s longer while a data node is down. With `accept_data_loss=true` it does not wait.

**Test.** `StaleMetadataIT.searchesNoDeletedIndexUnderAnEarlierBarrier`.
