# Checks of the speed work and the second fixes of 0.5.0

## Found

An independent test of the fixes to pipelines, ES|QL, timestamps, parity and templates found five bugs, second-1 to second-5, four of them regressions against 0.4.0. The full test suite found a sixth, in the second fix of
[last-1](last-1-later-write-overtakes-deferred-write.md). The runs on 20 machines found [wal-1](wal-1-control-file-during-deletions.md). The corrections had no further independent test.

It judged two test changes weaker: the seeded sample no longer waits until the other index is idle, and the tests of zones, streams-7 and streams-14 no longer use real servers.

A second reader of the changed checks found these weaker too: `BacklogControllerTest` (0.85 where 0.89 would hold), one wait of `HeldBulkMemoryIT` that nothing asserts, and the older sweeps of `SalvageSweepTest`, which stay at level 3.
By reading, 0.4.0 skips each new trailing field, and no simulator checker changed.

**[salvage-1](salvage-1-repair-of-unsealed-rows.md),** since fixed, was found by reading only. [916](916-flushes-of-small-copies.md) compresses unsealed rows with `compressBlockFast`, but `RepairVerifier.hasOriginalCompression` accepts only the frame of `compressBlock`.
So a salvage rejects the correct repair of one byte there. It must accept both, and the sweep must cover unsealed batches.

## Not verified

- **No independent test has aimed at the speed changes** (910 to 943), and several have no measurement of their own, or only one pair of runs on a busy machine. Each entry says which.
- **Mixed releases.** Heartbeats, `NodePressure`, `ShardFailure`, ES|QL plans and fetched rows have new trailing fields that older releases should skip. Only the existing upgrade tests cover them, and none covers the takeover of a tail.
- **The new health policy** did not run on 400 nodes, nor the loop's priority on nodes that share a machine.
- **The first scripts** of all bugs ran on the final code: 266 of 310 passed, and 29 failed for bugs in the known issues. Fourteen cannot start because they wait for feature level 3, and one because it lacks `lost_nodes`.
  Of the newer scripts, those of second-2 and second-3 each keep one failing case, which is an upgrade step. Those of core-3 and links-3 still fail in part.
- **Not run by the independent test:** the S3 deletion during a restore, scheduled snapshots, usage, searches beside 0.3.0, refused restores and OTLP.
- Nobody checked that each removed expected failure has a successor.
- Many new tests were written with their fixes and not seen to fail, and several new tests on processes ran fewer than 20 times on one busy core. `HeldBulkMemoryIT` completed 12 repetitions.
- Open bugs without an expected failure are marked in the [known issues](../docs/known-issues.md).

## Costs in availability

- A loaded node that dies after late heartbeats is absent after up to 6 s, and a slow copy under overload can delay writes for 30 s instead of 20 ([920](920-breaking-the-feedback.md)).
- In `kill-leader`, at 70% of each build's own peak, the slowest bulk took 299 to 823 ms against 180 to 710 in 0.4.0. In one further run of 0.4.0 and two of 0.5.0, the second of the kill had 327 against 209 and 356 ms,
  and the maxima of 0.5.0 came 9 s later, on the two saturated nodes. A quiet series was slower in every pair too ([performance](../docs/performance.md#against-040)), at a 19% higher rate. The larger lost tails of [935](935-tail-budget.md) are a suspect, and a run at equal rates is the next step.

## Leads

- The `date` processor takes an Indian `IST` line that is 3.5 hours late for Israeli time.
- `RepairVerifier` ignores the parity trailer, so it rejects every repair of such a batch's metadata. That matters beside a second damaged sector.
- A primary of 0.4.0 does not refuse the pull of its successor, so both can wait for up to 10 s unless a search arrives.
- The backlog that a first search finds is exempt from pacing, so searches of an index that was flooded for 8 s waited 15 s.
