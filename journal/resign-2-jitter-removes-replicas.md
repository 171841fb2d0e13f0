# resign-2: Jitter around 175 ms on every link removes healthy replicas

**Found by** the independent check of the fix of detector-1, which widened it. It stays open. With half of all pings slow, health was yellow in 42% to 94% of the samples,
and always green before that fix. No write failed. Release 0.2.0 shows it at a higher delay.

**Cause.** Slow pings accumulate by chance on one link, while two fast ones clear an equal link, which then counts as fast.

**No fix was tried.** Undoing detector-1 would again let a node behind slow links delay every write. A fix should compare the links' mean round trips, instead of each ping with a threshold.

**Test.** `LinkMonitorTest.jitterAroundTheThresholdImpairsNoLink`, expected to fail.
