# last-3: After a failover and the rollover of an alias, a stored bulk got 503

**Found by** the independent test of the last fixes. winston stored 100 lines twice. Release 0.4.0 has the bug.

**Cause.** The fix of [resend-1](resend-1-rollover-hides-a-stored-result.md) recorded the rollover epoch only for data streams, because two aliases of one index could raise its epoch from 0 concurrently, and the record could hide a real move.

**Fix.** A transaction records the rollover epoch if the index keeps every name. Only such a raise commutes with the steps of other aliases. A move had conflicted with them anyway through its confirmation entry, unless it accepted data loss.

**Cost.** Rollovers with `accept_data_loss` of aliases without `is_write_index` no longer share a log entry.

**Test.** `AliasRolloverTest`: `storedWriteKeepsItsResultAfterARolloverThatKeepsEveryName` and `concurrentRolloverDoesNotHideTheMoveOfAnotherAlias`.
