# Killing the controller leader

A new leader spent a third or more of a failover linking Ratis's leader code; running that code once in advance cut the median time from kill to committed absence from 232 to 172 ms, while the longest stall improved by less than its spread.

## Trace

`scripts/compare --systems seqstore --scenarios kill-leader --warmup 8`, four cores per node, with class loading logged and other
work on the same disk. Times are in ms; each value is one run.

| Step | Before | After |
|---|---|---|
| Peak rate of the run, 1,000 documents/s | 238; 264; 612 | 407; 646 |
| Signal to closed sockets | 62; 49; 89 | 81; 74 |
| Ping and choice of the candidate | 12; 40; 19 | 27; 9 |
| Vote | 18; 38; 29 | 14; 10 |
| Vote to first append sent | 54; 54; 71 | 13; 7 |
| First entry committed | 21; 18; 67 | 10; 10 |
| Ready to absence sent | 23; 27; 49 | 7; 7 |
| Absence committed | 15; 11; 11 | 15; 9 |
| Removals committed, last primary active | 62; 33; 118 | 36; 71 |
| Longest stall | 301; 283; 506 | 212; **1,251** |

The new leader loaded 311 classes and lambdas in the 300 ms after the kill. It now loads about 60, none from Ratis. The bulk of
1,251 ms finished in the second before the kill, and the next second's slowest took 1,034 ms although the last primary was active
after 197 ms. Its cause was not established.

## Options

| Option | Verdict |
|---|---|
| A temporary group of one voter (141) | It has no log appender and no follower |
| Let every controller lead once | Not built. Each restart would cause a real leader change, which restarts the rebalance delay |
| A temporary group of two voters in one process, 15 s after the start | Chosen |
| Preallocate 64 KB of a log segment instead of 1 MB, since each term starts one | Kept. Timed only with the warm-up; it affects the row "First entry committed" |
| Remove the dead copy in the entry that promotes its successor | Not built: only a primary may shrink an in-sync set |

## Alternating runs

A quiet 32-core machine ran two clusters at once on one disk, before and after the change alternately.

| ms | Four cores, before | After | Two cores, before | After |
|---|---|---|---|---|
| Kill to new leader | 185; 264; 194 | 119; 142; 145 | 156; 197; 150 | 92; 94; 216 |
| Kill to committed absence | 233; 299; 231 | 191; 158; 186 | 202; 240; 180 | 113; 123; 239 |
| Kill to last active primary | 269; 353; 296 | 283; 221; 263 | 250; 297; 212 | 177; 194; 295 |
| Longest stall | 259; 392; 346 | 352; 279; 323 | 257; 321; 235 | 216; 212; 312 |

The first four-core run before the change had half the peak rate of the others. In the last run after it, the virtual CPUs waited
11 s for the host. What remains is the kernel's 25 to 90 ms, two or three Raft commits on a busy disk, and up to 70 ms in which the
queued bulks drain. Two later four-core runs on the busy machine stalled for 359 and 292 ms.

In one idle cluster, resident memory was 169 to 191 MiB before the warm-up and 199 to 202 MiB 24 s later; the warm-up's share of
that was not isolated.

## Reconnecting to a down controller

The leader reconnected every 50 ms, and every node for each poll and each heartbeat. Now the leader waits 200 ms, and after 10 s a
node only polls, every 500 ms. With one of three young, idle nodes down on an overloaded machine, the leader used 7.0 to 10.4% of a
core before and 5.1 to 6.5% after, and the follower 4.9 to 6.4% and 3.3 to 4.5% (three intervals of 15 s).
