# stress-13: Concurrent bulks all get 429 on an idle node

**Found** by the independent stress test, after `DocumentApiIT` once stored none of 32 bulks. Five bulks of 10 MB that ended together were all refused in
most rounds.

**Cause.** Requests reserve memory in steps. The bodies filled the budget, and then none had room for its items.

**Fix.** `MemoryBudget` orders requests by age. One at a time may exceed the limit, if it fits beside the older ones, and nothing else is admitted meanwhile.
A refused request counts as the youngest.

**Rejected.** Letting only the oldest request exceed the limit fails when that one is a stalled upload.

**Cost.** The budget can be exceeded by one request, and a reservation takes a lock.

**Test.** `MemoryBudgetTest`.
