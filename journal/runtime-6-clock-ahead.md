# runtime-6: A clock that was once ahead disabled write retries

Found by the independent test of the runtime. After a node's clock had been 30 days ahead, every retry on its copies got `outcome unknown`.

**Cause.** A compaction forgets request ids that are an hour old, and stores the highest forgotten timestamp. One wrong clock supplied both the timestamps and their age.

**Fix.** An id is forgotten only if it is also an hour old by the earliest of several nodes' clocks, and not at all while no other node answers.

**Rejected.** Lowering a stored timestamp that lies in the future: the node cannot tell whether its clock was wrong then or is now, and the mistake would apply a write twice. Storing ranges of timestamps changes three formats.

**Cost.** Ids with future timestamps are kept until that time. A copy that already stores such a timestamp keeps it.

**Test.** `DiskSpaceTest.requestIdsExpireByTheEarliestClockOfTheCluster`.
