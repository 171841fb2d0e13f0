# limits-1: A few searches for different words exhausted the heap

The independent test of limits found it. On a 256 MB node with 60 streams of one line each, a few searches for 30 ids on all fields ended in `OutOfMemoryError`.

**Cause.** Each field of each tail kept up to 256 term scans, also of absent terms, and no budget counted them. Neither did one count phrase scans or an inverted field.
Documents that share a text take one entry each in the tail, but all of its occurrences in the postings, so those had no bound either.

**Fix.** These structures, now `FieldPostings`, are a cache. A search reserves each allocation from `search.memory_limit` before it is made, and a refusal discards the scan that it interrupted.
Between searches, only one weighted cache of 1/16 of the heap keeps them. A field refers to them weakly, so a search that enumerates terms never inverts the field twice.

**Cost.** One cache lookup per term enumeration. A search whose postings do not fit gets 429. A field whose postings exceed the cache is inverted again by later searches, until its tail is written.

**Rejected.** Charging the postings to the tail's budget acts too late: one search allocates them in all tails before any is written. Not caching absent terms leaves the other structures, and rescans a busy tail for each refresh.
`QueryContext.reserveBytes` can pause its thread, which must not happen under the field's monitor, so it has a variant that does not.

**Tests.** `TailMemoryTest`. On one processor it first failed 12 of 20 runs, because the serial collector counts dead objects as used except after every fourth collection.
