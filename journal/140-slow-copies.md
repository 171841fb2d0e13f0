# Telling a slow disk from load

A copy is now judged by its fsync times relative to a peer's, which cut the stall on a slow disk from about 4 s to under 2 s; the first version removed healthy copies on a saturated disk and needed three corrections.

## Problem

A copy was removed after it had lagged 175 ms behind the primary's disk for 4 s. A disk with 400 ms fsyncs therefore
stalled writes for 3.7 to 4.3 s, and yet one overload run on two-core nodes removed five healthy copies.

Lag includes queueing. The in-flight limit (042-overload.md) admits about 24,000 documents per node. At the 85,000
documents/s of a two-core node, a full limit means 280 ms in replication, and at the 230,000 of a four-core node 100 ms. That
fits removals on two cores only, but it is a calculation: three overload runs of the old code removed nothing.

## Options

| Option | Assessment |
|---|---|
| A shorter lag deadline | Not built. It makes false removals more likely. |
| An in-flight limit that adapts to latency | Not built. It removes only the queue of one primary, and shrinks on every slow fsync. |
| The interval between a node's acknowledgments | Not built. A full limit is released at once, so acknowledgments can come in bursts under load too. |
| Each node reports its fsync times in its acknowledgments | Chosen. They include no queueing of writes. |

A node adds up its fsyncs above 175 ms, at most 500 ms for each, so that one outlier is never enough. At 1 s, a lagging
copy is removed. Lag without that evidence must exceed 1 s for 4 s. The cost: a copy behind a link that adds 200 to 1,000 ms
now stays in sync, and slows its shard's writes by that much.

## What failed

`scripts/compare --scenarios overload --duration 20 --heap 4g`, with four clusters of two-core nodes running at once on one
disk. That saturates the disk: the longest commit of a run took 0.8 to 4.1 s.

| Version | Runs with removals | Cause |
|---|---|---|
| Slow if its sum is four times the peer's | 1 of 2 | Probably collection pauses: a commit of 755 ms coincided with one of 718 ms. A thread cannot return from an fsync during a pause. |
| Pauses subtracted | 6 of 8 | Fsyncs of 100 to 170 ms counted as fast, and those of 180 to 500 ms as slow. |
| Slow only at eight times the peer's mean fsync time | 1 of 8 | Every fsync took 1 to 4 s, and the fixed 1.8 s without progress expired. |
| That deadline also grows to eight times the peer's mean, up to 8 s | Not run on this setup | Three runs on four-core nodes, beside one other cluster, removed nothing. |

In one run of the third version, with fsyncs of up to 3.8 s, no copy was removed but 55,000 documents failed; the cause was not
recorded. Each row has a case in `MembershipScenarioTest` or `DiskWaitEstimatorTest`.

On 40 separate nodes, three copies were removed just after their admission, for fsyncs that had been slow during catch-up.
Only the time since the admission now counts.

## Result

With 400 ms per fsync, removals are requested after 1.22 to 1.24 s. If the victim leads the controllers, each commit takes
another 400 ms, and the last new primary was active after 1.7 to 2.1 s. `slow-disk-leader` gave a longest stall of 1,837 ms at
459,000 documents/s, and 1,333 ms at 159,000 beside another cluster. Transferring the leadership after 300 ms instead of 700
would save up to 0.8 s. It was not built, because a loaded disk would then cause elections.
