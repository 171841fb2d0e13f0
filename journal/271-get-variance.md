# Variance and margin of gets

Get throughput varies with the host's CPU contention, and four barriers in flight, rendering on two HTTP threads and yielding while polling raise it, at 10% more CPU per single PUT.

## Why runs differ

Three nodes of four cores, a four-core client, 64 connections, Zipf over 300,000 ids. Two such clusters shared an
otherwise idle 32-core virtual machine, whose host reported how long the virtual CPUs waited for a core.

| Wait of all virtual CPUs in about 45 s | Thousands of gets in each second, first cluster | Second cluster |
|---|---|---|
| 2 s | 74 98 101 104 98 85 99 95 106 103 104 111 108 111 95 | 68 79 86 83 88 78 83 88 84 83 87 84 89 97 81 |
| 62 s | 54 94 94 91 96 87 66 16 14 21 35 42 19 24 16 | 63 69 78 50 53 79 71 20 16 17 15 19 16 16 18 |

Two independent clusters lost three quarters of their rate at the same point of their runs. Leader and primary
placement cannot explain that, and compilation took at most a tenth of a core by then. Every get needs the shard threads
of all three nodes, so one descheduled virtual CPU stops all 64 connections. Sleeping instead of polling did not help in
those seconds (24 against 35, and 19 against 21).

## Method

Separate runs cannot resolve 5% under such noise. A temporary switch changed the variant on all nodes every 100 ms, and
one node counted the gets of each variant. Figures are thousands per second, and are comparable within a column.

| Variant | One HTTP thread, 9 intervals of 4.8 s | Two HTTP threads, 12 intervals | Kept |
|---|---|---|---|
| As before | 64 | 67 | |
| Four barriers in flight, and overlapping confirmation rounds | 70 | 71 | |
| Cache lookup and rendering on the HTTP thread | 64 | 79 | |
| The same, and four barriers in flight | 64 | 83 | Yes, with two threads |
| The same, and overlapping confirmation rounds | 64 | 82 | No: no gain for more messages |
| The last without polling | 58 | 74 | |

A get waits for a shard thread up to five times, so work there costs it several times over. Moving the work gains
nothing while one HTTP thread is saturated, and a second HTTP thread gains little while the work stays. That is why
[171](171-get-throughput.md) saw no gain from it.

The barrier's rules are unchanged. Barrier ids increase, so an answer also covers the reads of earlier barriers.

## Cache misses

About one get in seven missed the cache and took 75 µs in the read pool. Those threads spent as long in the run queue
as on a core, behind the polling threads. Five intervals on a busy machine:

| Variant | Thousands per second | Kept |
|---|---|---|
| Polling without a yield | 43; 73; 66; 69; 62 | |
| `Thread.yield` after an empty poll | 49; 68; 87; 78; 60 | Yes |
| A `ForkJoinPool`, which wakes the most recent thread | 40; 58; 75; 76; 71 | No |
| Both | 46; 64; 100; 74; 79 | No: within the noise, and its queue has no bound |
| Reading on the HTTP thread | 59; 63; 91; 81; 68 | No: a disk read would stall ingest |
| The `ForkJoinPool`, and only the shard thread polls | 47; 53; 62; 56; 46 | No |

The cache now takes 1/32 of any heap, where it stopped at 128 MiB. That was not timed alone. Caching the neighbors of a
miss while the cache has room was not built: it would help only until the cache first fills.

## Native epoll

Netty's NIO loop writes and reads an eventfd in each poll. Its native transport, in the servers and the client, gave
112,358 gets/s against 112,164 in one run each, and was not kept.

## What remains

With 20,000 ids, which all fit in the cache, that build served 120,000 to 193,000 gets/s. The shard thread then spends
38% in `send` and 20% in `recv`, and 22% on the protocol. The load generator was 83% busy on three threads, and now has four.
Nearly half of its time is in socket writes.

## Cost

A second HTTP thread sleeps more often. Single PUTs took 319, 250 and 249 µs of CPU against 277, 226 and 227, at
16,972, 23,791 and 24,814 per second against 19,706, 25,690 and 23,792. They exceed their goal by far more than gets do.
Above 10,000 gets per second, a node of four cores now polls on three cores instead of two.

## Together

Two pairs of 8 s runs on a busy machine, against a build that also lacked other changes of the same hour: 114,155 gets/s
against 97,973, and 134,855 against 59,884. The last run was probably disturbed. The new runs also had the fourth client
thread. One such pair of the reference workload took 17.2 µs per document against 15.5, while its rate varied over twofold
between seconds. Three alternating runs against the parent commit all exceeded their time limit, and gave no figures.

## Side by side with OpenSearch

On commit 9defe27, gets ran at 2.39 to 2.45 times OpenSearch's rate. Single PUTs fell from 16–18 times to 15.8, 9.66 and 9.99 beside
another scenario. That was blamed on the sharing, but three runs alone gave 22.3, 6.7 and 8.7. OpenSearch varied from 1,011 to 2,398
per second in those runs, so the host was noisy. The second HTTP thread is a suspect; the two builds have not been compared on a
quiet machine.
