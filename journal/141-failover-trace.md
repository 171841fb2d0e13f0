# Where the time of a failover goes

The largest untraced part of a kill was the kernel freeing the dead process's heap before it closed the sockets, which huge pages cut from about 200 ms to 40 ms; with three smaller waits removed, killing the controller leader stalled writes for 279, 367 and 865 ms, the last in a run that was slow before the kill.

## Trace

`kill-leader` on three four-core nodes at 314,000 documents/s, on a busy machine. The slowest bulk took 925 ms.

| Step | ms | Finding |
|---|---|---|
| Signal to closed sockets | About 320 | Linux frees a process's memory before its files. In a second run the process ended after 191 ms, and the peers reacted 3 ms later. |
| Ping, election, first entry | 190 | The ping could wait 25 ms for the reconnect interval. Ratis's leader code runs for the first time. |
| Commit of the absence, promotion | 100 | |
| Reconciliation | 11 to 14 | Parallel to the next step. |
| Commit of the dead copy's removal | 100 to 180 | A node had one batch in flight, so these requests waited for those of the old primaries. A commit takes 25 to 45 ms under load. |
| Retries and the queue | The rest | A retry kept the backoff that it had built up against the dead primary. |

The earlier guess (043-stalls-and-catch-up.md), that two nodes cannot absorb the load, was wrong: the indexing backlog reached
at most 54% of its limit in twelve runs, where a write is delayed by 2 ms. In the 300 ms after a kill, the compiler threads
of the two survivors used 530 to 960 ms of CPU, more than any other group.

## Changes

| Change | Gain |
|---|---|
| `-XX:+UseTransparentHugePages` | Signal to first reaction: 194 ms without and 72 and 47 ms with it, in consecutive runs; 33 to 51 ms in twelve runs on a quiet machine. |
| No reconnect interval on the control lane | Up to 25 ms, from the trace |
| Several batches of in-sync requests in flight | One commit, from the trace |
| The retry backoff starts again with each new primary | Up to 200 ms, calculated |

The last three were timed only together. From the commit of the absence to the last active primary took 66 to 166 ms in
twelve runs before, and 29 ms in one run after.

Huge pages left the idle resident memory at 159 MiB, and add 70 to 150 MB under load. They have a cost on virtual machines
whose host takes free memory back: a collection that copies 200 MB into new heap regions paused for 110 to 160 ms, against at
most 47 ms late in one run without them. The option has no effect if the kernel's setting is `never`. Without the reconnect
interval, an idle node spends 1.3% of a core while a controller is down.

One run each on a quiet machine, at 418,000 to 474,000 documents/s: SIGTERM 140 ms, SIGTERM of the leader 150 ms, kill -9 of
the leader 245 ms. The last two had the young generation limited to 15% of the heap, which was not kept.

## What did not help

| Attempt | Result |
|---|---|
| Followers lead a temporary Raft group once, to load the leader's classes (commit ce75e96) | An election with class loading logged took 103 ms instead of 246. Under load, first reaction to committed absence had a median of 153 ms against 175, in six runs each with overlapping ranges. Removed. |
| Indexing threads at nice 10 | Stalls of 233 to 420 ms against 301 to 506, six runs each. |
| Indexing and search threads at nice 5 or 10, or with long time slices, switched every second | Medians of each second's slowest bulk: 85, 67, 88, and 47 for nice 5 with long slices, against 83. Every variant's worst second was 174 to 262 ms. |
| Time slices of 0.5 ms for I/O and control threads | 346 and 382 ms against 493 and 407. Not kept: it needs a system call per thread and Linux 6.12. |
| `SCHED_IDLE` for indexing threads | Median latency 7 ms against 15; stalls 309 and 365 ms against 477. Rejected: beside another busy process, such a thread would delay safepoints. |
| A heap that never shrinks | Pauses of 88 and 147 ms remained. |

## The load generator

The first second of every fixed-rate run had a bulk of 70 to 120 ms or more, because 128 writers built their first requests at
once. Each now builds its request shortly before it is due, and that bulk took 24 to 45 ms. Latency still counts from the intended
send time.

## Catch-up

A returning copy became required as soon as it had the history, even while its cold process lagged behind the live stream. It
now first needs 300 ms without lag, which delays it by at most 2 s. On 40 separate nodes, the slowest bulk during catch-up
fell from 1.3 s to 0.2 to 0.4 s, together with other changes. In three overlapping runs of `catch-up`, p99 was 0.80, 1.10 and
0.72 times its steady value, and the copies were in sync after 1.58, 1.51 and 0.85 s.

## Three runs of each scenario

Commit dc4e5f7, `scripts/compare --warmup 10`, with four cores per node and four for the client. Two clusters ran at once on
one 32-core machine and one disk, so the measured peaks range from 231,000 to 664,000 documents/s, and a low peak makes its run
easier. No write failed, and no answer was wrong.

| Longest stall, ms | Victim is a follower | Victim is the controller leader | Target |
|---|---|---|---|
| SIGTERM | 124; 68; 139 | 126; 134; 79 | 250 |
| kill -9 | 109; 241; 168 | 367; **865**; 279 | 500 |
| SIGSTOP | 1,366; 1,778; 1,589 | 1,549; 1,734; 1,593 | 2,500 |
| Every fsync takes 400 ms | 1,414; 1,141; 1,155 | 1,829; 2,226; 1,722 | |

The bulk of 865 ms finished in the second before the kill, whose median was already 577 ms; the next second's slowest took
725 ms. That failover itself ended after 371 ms. The virtual CPUs waited 43 s for the host during that group of five runs.

At 70% of the peak, bulk p99 was **4,931**, 232 and 116 ms. The first was not diagnosed: its first 15 s were normal, and the
other cluster measured its lowest peak at about the same time. At five times the peak, throughput was 646,000 to 699,000
documents/s and no copy was removed.
