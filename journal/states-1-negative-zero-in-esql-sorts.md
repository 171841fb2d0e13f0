# states-1: ES|QL returned other first rows for a sort by a double with -0.0

**Found by** the [differential test of states](951-differential-test-of-states.md), with seed 2: `SORT double_value, uid | LIMIT 30` differed with and without pushdown.

**Cause.** In ES|QL, -0.0 equals 0.0, so the next key decides. The index orders -0.0 first, and the limit cut the rows in that order. Reading the other path showed the same mistake
in `RowCollector.removeLateRows`: in descending order, it dropped a row with -0.0 that tied with the last kept one.

**Fix.** A sort in which a double is followed by another key is not left to the index. The collector compares values instead of encodings while the last kept row has a zero.

**Rejected.** Ordering -0.0 first everywhere: groups and comparisons take both for one value.

**Cost.** Such a sort reads its first key for every match. It was not measured. `_search` is unchanged.

**Tests.** `StateRequests.REGRESSIONS` in `PhysicalStateIT`. In descending order both paths made the same mistake, so that needs `EsqlApiIT.letsTheNextKeyDecideBetweenBothZeros`.
