# streams-5: A line during a large restore replaced the retention of its stream

The independent test of the catalog found it. A line created the stream from its template between two transactions of a restore. The shorter retention deleted one restored index, and the other never expired.

**Cause.** The restore chose the retention and rollover date when it created an index, but the stream only in its last transaction, and nothing reserved the name.

**Fix.** A data stream is not created while one of its backing indices is being restored. The last transaction also decides the retention and the dates again, because an existing stream can roll over or get a longer retention meanwhile.

**Cost.** Such a line gets 503, as it does until the write index is complete.

**Test.** `ExpiryPlannerTest.restoreReservesTheNameOfItsStream` and `restoreKeepsARetentionThatGrewBetweenItsTransactions`.
