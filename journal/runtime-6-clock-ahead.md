# runtime-6: A clock that was once ahead disabled write retries

Found by the independent test of the runtime. After a node's clock had been 30 days ahead, every retry on its copies got `outcome unknown`.

**Cause.** A compaction forgets request ids that are an hour old, and stores the highest forgotten timestamp. One wrong clock supplied both the timestamps and their age.

**Fix.** An id is forgotten only if it is also an hour old by the earliest of several nodes' clocks, and not at all while no other node answers.

A copy that already stores such a timestamp keeps it. But an id is also kept for 2^20 sequence numbers, so each attempt now names the last operation that its
coordinator had seen acknowledged. If that operation, or the start of the attempt's term, is recent enough, the primary ignores the timestamp.

The stored timestamp also says nothing about a request of a later term than the one in which the copy loaded its files. For such a request only the compactions
of the running process count. That covers every retry to the same primary.

**What remains.** A retry is refused if it crosses a failover to such a copy, that copy has restarted or taken a file copy since the attempt's term began, and the coordinator has not
written to the shard for 2^20 sequence numbers of that term. The retry of such a coordinator is also refused if the running process has itself expired an id with that timestamp or a later one. That is
intended: the timestamp is then an hour old by every sampled clock, and the primary cannot tell the request from one that it has forgotten
(`#retryOfAnIdleCoordinatorIsRefusedIfThisProcessHasExpiredItsTimestamp`).

**Rejected.** Lowering a stored timestamp that lies in the future: the node cannot tell whether its clock was wrong then or is now, and the mistake would apply a write twice. Storing ranges of timestamps changes three formats.

**Cost.** Ids with future timestamps are kept until that time. An attempt is a few bytes longer.

**Test.** `DiskSpaceTest.requestIdsExpireByTheEarliestClockOfTheCluster`, `RetryScenarioTest#retryWithAnExpiredTimestampExecutesIfItsCoordinatorHasWrittenRecently` and
`#retryWithAnExpiredTimestampExecutesAlthoughItsCoordinatorWasIdle`. `#retryWithAnExpiredTimestampIsRefusedIfItsTermPrecedesTheRestart` asserts the stated limit.
