# procedure-1: A restore let the policy delete the newest writes of a data stream

Found by the independent test of procedures. Generation 1 of a stream was restored alone and took writes. When generation 2 was restored
more than `min_age` later, the policy deleted generation 1 within seconds of its last write.

**Cause.** The ordering of generations that are restored one at a time, which was new since 0.2.0, moved the write role without a new
rollover date.

**Fix.** The same transaction sets that date, as a rollover does.

**Test.** `RestoreIT.restartsTheAgeOfAWriteIndexThatARestoreReplaces`.
