# tenant-6: Pattern matching occupied shared threads after its client had left

The independent test of tenants found that two gets with a `filter_path` of 12 KB blocked every formatted read. An audit found the same
with `_source` filters (get and search threads), the indices of an `_msearch` (the controller client's thread), field patterns, alias removals,
templates, the failed items of a filtered bulk, and spaces in `minimum_should_match`.

**Cause.** The time is patterns times names, and no loop checked for cancellation. `filter_path` also hashed each remaining pattern at each step.

**Fix.** Matching reports its work to `Cancellation`, which applies the check of the current request or search. Filters of gets and responses, and index
resolution, run on virtual threads. Long computations there share half of the carriers' time. A bulk matches each path once.

**Failed attempt.** `Thread.yield` at each check. With one carrier, a count still got no response in 120 s.

**Cost.** One more thread switch for a get with a `_source` filter and for a search of a pattern or alias; not measured.
An expensive search still holds a search thread until its timeout or disconnect.

**Test.** `ExpensiveRequestsIT`, `WildcardsTest`.
