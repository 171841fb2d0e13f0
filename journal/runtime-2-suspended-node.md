# runtime-2: A suspended node served a stale search

Found by the independent test of runtime faults. It returned a version that had been replaced 2 s earlier.

**Cause.** The age of a read barrier was measured only by the monotonic clock, which stops during a suspend.

**Fix.** A barrier also expires by the wall clock.

**Test.** `ViewRenewerTest.expiresBarrierWhileTheMonotonicClockIsStopped`.
