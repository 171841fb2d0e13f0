# operator-16: A salvage ran out of the heap that runs the node

**Found by** the independent test of the operator's tools: `OutOfMemoryError` with 256 MB, on an intact segment of 259 MiB.

**Cause.** The scanner read a whole segment into one array.

**Fix.** It reads one batch at a time, from the locations of [operator-15](operator-15-salvage-trusts-a-misdirected-sector.md), and a range without a known batch in parts of 64 MiB.

**Cost.** None is known; the time was not measured.

**Test.** `SalvageIT.readsASegmentThatExceedsTheHeap`.
