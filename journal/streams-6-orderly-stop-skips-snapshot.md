# streams-6: An orderly stop skipped a scheduled snapshot

**Found by** the independent test of data streams, with SIGTERM during a nightly snapshot. After SIGKILL, another node repeated it.

**Cause.** The stopping node could still record the failure, which advanced the schedule.

**Fix.** A failure after the scheduler has closed is recorded, but leaves the policy due.

**Test.** `SnapshotPolicyIT.staysDueAfterAnOrderlyStopDuringItsSnapshot`.
