# Fairness between indices

**Not on main;** the code is in commit 3c681986. Dropped together with [550](550-one-health-policy.md); its fair workers were ported in [688](688-backlog-charges.md).

Credit per index, a fair parser queue and a lower priority for background threads cut a quiet index's median beside a flood from 232 to 29 ms; its p99 of 382 ms misses the target of three times the idle 23 ms.

## Method

`scripts/compare --scenarios beside-flood` times 10 bulks a second on one index, alone and then beside 64 closed-loop writers on another. Nodes had two cores
of an 8-core virtual machine, and both generators shared the last two. Each pair is one run of 20 s, on builds that also had other changes.

| Design | p50; p99, ms | Flood, documents/s |
|---|---|---|
| Alone | 10 to 16; 23 to 31 | |
| 0.1.0 | 232; 1,025 | 261,000 |
| [Credit per index](551-one-flow-control.md) | 74; 418, and 64; 338 | 254,000; 317,000 |
| And a fair queue for the parser threads | 59; 297 | 191,000 |
| And nice 10 for indexing, sealing and searches | 50; 682 | 141,000 |
| And nice 10 for the JIT compilers | 29; 382, and 30; 281 | 208,000; 237,000 |

We had expected credit to suffice. But the backlog hovers around its threshold, so the flood is often unpaced, and queues for processors instead.
With `--mapping=disabled` and 256 writers, the quiet index had 105; 363 and 109; 420 ms before the last row's change.

## Where the time goes

A probe on a core of its own read `Server-Timing`, while we changed thread priorities from outside, for 15 s each.

| Background threads | p50; p90; p99, ms |
|---|---|
| Nice 0 | 30; 78; 154, and 24; 58; 206, and 29; 101; 992 |
| Nice 5 | 18; 79; 171, and 16; 57; 253 |
| Nice 10, with the compilers | 13; 46; 100, and 12; 39; 73 |
| Nice 19 | 13; 43; 140 |
| `SCHED_IDLE`, with the compilers | 8; 22; 77. Rejected, because any other process could then stop indexing. |
| Nice 0, and slices of 0.3 ms for the write path | 25; 82; 625 |

With the fair queue, receiving and parsing took at most 9 ms at p90 at nice 10. The rest is replication. The slowest requests follow the
longest safepoint of their interval, which was 55 to 927 ms, and 1 to 3% of the fsyncs took over 16 ms. On this machine the first touch of memory
runs at 220 MB/s, which we suspect behind the pauses. No scheduling of requests removes either.

## Cold nodes

Six nodes ran mixed traffic at 15,000 documents/s, four of them on four cores. The two others, in a network namespace, lost their address, were killed, and
returned after 30 to 50 s. Ranges span bulks with generated and with client ids, in one run each.

| Bulk p99, ms | Before the loss, 25 to 50 s after a cold start | During the return | Slowest bulk | Green after listening, s |
|---|---|---|---|---|
| 0.1.0 | 268–419 | 619–822 | 2,590 | 2.3 |
| Equal priorities | 92–154 | 572–787 | 1,764 | 1.0 |
| Nice 10, but not for the compilers | 2,969–4,448 | 2,161–2,474 | 5,650 | 3.3 |
| Nice 10 for them too (chosen) | 573–584 | 246–259 | 1,737 | 0.6 |

Lowering only our own threads was the worst choice: the compilers of a new process take about a core, and presumably crowded out its indexing. The chosen
setting protects writes from a returning node, and may slow the warm-up of a cluster that starts saturated.
