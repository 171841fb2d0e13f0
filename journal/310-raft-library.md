# MicroRaft instead of Ratis

The controllers run MicroRaft 0.9 on the project's `Disk` and ports, so consensus is in the simulator; failover is no slower, but the adapter is longer than the one for Ratis was. The last commit with Ratis is 48dd813.

## Problem

The adapter for Ratis forged and rewrote messages, parsed its term file and log format, and repaired its directory (030, 220 to 222). Ratis
never synced the directory after it renamed its term file or created a segment. It has its own threads and clocks, so no election or
rejoin could be replayed from a seed.

## Options

| Option | Finding |
|---|---|
| Ratis 3.2.2 on our own log | Not built. It would keep its threads and timers, and with them most of the work-arounds, and could not run in the simulator. 21.2 MB of jars. |
| MicroRaft 0.7 | Rejected after reading its history. Later fixes include a committed entry lost to a response from an earlier term, two kinds of stale linearizable read, a follower livelock, and continuing after a failed store. |
| **MicroRaft 0.9** | Chosen. It has those fixes, and takes its executor, clock, random source, transport and store as public interfaces. One jar of 0.23 MB. |
| Our own Raft | Not built, since the design asks for a library. It would replace about 1,100 lines of adapter and need none of the table below, so it is the next option if that table grows. |

Reading 0.9 confirmed that it stores a vote before it answers, flushes entries and a snapshot before it acknowledges them, counts the leader
only as far as it has flushed, and has pre-vote, check-quorum and leadership transfer.

## What MicroRaft lacks

No class of its `impl` packages is used, except the default model factory. The adapter drops, delays or shortens messages and lets timeouts
expire, which Raft tolerates anyway. It forges none. The table still depends on MicroRaft's behavior, so run a long sweep of `RandomizedRaftTest` after an update.

| Gap | Found by | Remedy |
|---|---|---|
| Timeouts are whole seconds, with 100 ms of noise | Reading | Its clock runs 8 times faster, and the scheduler adds jitter |
| No call starts an election | Reading | Timeouts expire every 10 ms after the leader's connection closes |
| Simultaneous pre-votes split the vote: 1,825 ms to replace a stalled leader | Simulation | The more advanced candidate takes precedence for 100 ms. With five voters, two can yield to each other once (99 ms seen) |
| An even group commits on half of its voters. A deposed leader with an uncommitted removal can then be elected without a committed entry | Reading | It sees an acknowledgment only once a majority has the index |
| Its linearizable query has the same quorum | Reading | Reads ask a majority for their term, off the Raft thread |
| A pre-candidate never adopts a higher term, so the only electable voter was refused for ever | Seed 2668 | The node restarts in that term |
| The match index never decreases | Reading | The leader starts a new term |
| A removed voter counts its own vote, and stops when it replays its removal | Reading | It sends no vote request; a stored change is only a list of voters; a leader transfers before it is removed |
| Batches and retained entries are counted, not measured | Reading | A request has about 1 MiB and is not repeated while in flight; the node restarts after 64 MiB of large entries |
| Two close snapshots move the log head back, and the leader then fails on a lagging follower | An upgrade on real processes ([394](394-check-of-the-controller-and-upgrade.md)) | The node restarts |
| A transfer to a voter that is removed meanwhile throws | Seeds 1512, 2616 | Any exception reopens the directory |

Time advances by ticks, so a member does not count its own fsync or pause. The store blocks the Raft thread, so a leader with a stalled disk
stops its heartbeats and needs no stall detector. The warm-up election of 221 is gone too.

## Measurements

Three idle nodes with 512 MB heaps, 22 s after their start (after Ratis's warm-up), old and new alternately. The machine had 32 cores and a load
average of 28 to 45 from other work, so only large differences count. The new build is 2c931a9. Each value is one run, in ms from the signal to the log line.

| | 0.1.0 | MicroRaft |
|---|---|---|
| SIGKILL to new leader | 138; 177; 98 | 123; 111; 61 |
| SIGKILL to committed absence | 179; 226; 120 | 178; 167; 92 |
| SIGSTOP to new leader | 610; 1,632; 782 | 638; 610; 437 |
| SIGSTOP to committed absence | 1,539; 1,679; 1,314 | 1,555; 1,567; 1,418 |
| Median of 40 template updates | 52; 32; 44; 29; 42; 57 | 63; 33; 19; 49; 39; 40 |
| Leader's resident memory, MiB | 263 to 287 | 214 to 224 |

Failover under ingest was not measured.

The guess that the code would shrink was wrong. Consensus and recovery had 2,425 lines and have about 2,800. About 650 of them are the log
storage that Ratis supplied, and 290 encode MicroRaft's messages.

## Tests

`RandomizedRaftTest` runs 80 faults per seed on 1 to 5 voters. Each of 11 mutations fails it or `RaftGroupTest`. In its default 150 seeds it alone caught only
three: no gate (85 seeds), no fsync (148) and trusting an image (1). Three mutations at first survived both, and got scenarios of their own.
