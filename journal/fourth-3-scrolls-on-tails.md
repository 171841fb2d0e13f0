# fourth-3: scrolls on append-only logs got a 429 that the manual did not name

**Found by** the independent test of the fixes to memory. With 512 MB of heap, 12 shards and 300 fields, the 105th scroll was refused.

**Decision.** The fix of open-28 charges the versions of tails that scrolls retain. The test measured 44 MB for a charge of 53, so the limit stays; the manual and the upgrade steps now state it.
