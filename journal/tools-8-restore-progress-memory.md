# tools-8: A restore of many indices exhausted the heap

Found by the independent test of the operator's tools, with 2,700 indices and 512 MB. The fix of backup-2 caused it; no release
had it.

**Cause.** Each completion rewrote one entry with all complete indices, and its future kept that version of the metadata.

**Fix.** One entry per complete index, and no future holds metadata.

**Test.** `RestoreIT.restoreOfManyIndicesFitsASmallHeap`.
