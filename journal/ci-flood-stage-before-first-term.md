# ci-flood-stage: The first write to a new index gets 429 for one full disk of three

**Found by** one run of `FloodStageIT` in CI. The write failed within milliseconds of the start of term 1.

**Cause,** by reading and from the times in the logs. The write reached the primary's node before the metadata of term 1. The empty in-sync set of term 0
was below the minimum, and an assigned node was at the flood stage, so the refusal was final.

**Fix.** A shard without a term has no flood-stage block. The attempt is rejected for its term, and retried.

**Cost.** None.

**Test.** `PressureMonitorTest`. `FloodStageIT#writesContinueWhileTheMinimumOfCopiesHasSpace` shows it only when it loses that race.
