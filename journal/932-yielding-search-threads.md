# Search threads that yielded their share

On a busy node, a burst of searches now takes 2.6 times less, and one long search 5 times less.

## Problem

A saturated machine of the 20 had all four search slots occupied for two seconds, in which its search threads used 0.3 cores. Their fair share was about three times that.
A job [yields](562-fair-search-scheduling.md) every 0.25 ms once it is 50 ms old. That age included its pauses and its waits for a core, and on a busy core each yield costs a turn of all runnable threads, during which the job holds its slot.

**Wrong guess:** that the machine was simply slow, and that only another copy could help.

## Changes

One node on three cores, under Linux 7.3. Both builds ran at once and were asked alternately; each cell has three rounds.

| Change | Case | Before | After |
|---|---|---|---|
| The 50 ms are CPU time | 24 concurrent searches of 12 shards, beside 12 spinning threads; p50 in ms | 1,407; 1,618; 1,787 | 543; 617; 649 |
| | The same without those threads, one round | 202 | 206 |
| After a yield, a job runs for as long as it gave way | A search of 2.5 s, beside 9 spinning threads; s | 72; 73; 73 | 15; 13; 16 |
| | Bulks beside three such searches; p50 in ms | 3.0; 3.1; 2.0 | 3.2; 2.5; 2.9 |
| | Their p90 | 4.4; 4.1; 3.0 | 5.3; 4.1; 4.4 |

**Cost.** On saturated cores a long search now takes about two thirds of its fair share from the writes, where it took a seventh. No test covers the yields, which depend on the kernel's scheduler.
