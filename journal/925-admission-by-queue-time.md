# Admission by queue time

Excess writes wait before they are parsed, per index, and get 429 after a second. The probes no longer need a virtual thread or a controller's answer.

## Problem

Only memory limited the writes in progress. A flood was parsed and encoded, waited on its primaries, and got 429 there after 5 s. Readiness ran on a virtual thread, behind every search, and then waited up to 3 s for the
controller leader. On 20 machines the generators' health checks of 2 s failed, and aborted 15.8M documents and 1,720 searches.

## Options

These were reasoned, and only the chosen one was built.

| Option | Verdict |
|---|---|
| One limit per node, with a fair queue | A paced or failed index would hold the permits of all others. |
| A limit from latency alone, as CoDel or a gradient has it | A failover, or a round trip of 200 ms, looks like overload, and the limit would fall to its minimum. |
| A limit from the run queue of the processors | The 20 machines carried 97% of their traffic with 1.9 waiting threads per core, and collapsed at 2.9. A loader that disturbs nobody would be slowed too. |
| Refusing at once instead of after a second | Clients resend sooner, and each attempt costs the upload of its body. |
| The primary's deadline at 1 s instead of 5 | The encoding is spent by then, a scattered bulk fails in part, and a failover would refuse writes. |
| Per index, what it completes in 500 ms, once it is slow and a node is loaded | Chosen (`AdmissionQueue`). By Little's law the latency settles there, without gains to tune. |

**The minimum was too high.** It was four requests per index. At twice the capacity of 20 machines, each of 24 indices had 3.4 connections per node, so nearly nothing was refused, and bulks took 1.4 s on the server (p99 3.7 s).
The rate was steady at 1.35M documents/s, no health check or search failed, and latency was normal 5 s after the excess. The minimum is now one while an index's writes take over a second, which only a unit test has checked.

Many indices with one request each still pass the limit. For them, a request that has waited 1.5 s for a parser thread in a long queue is refused too, and otherwise the primary's 5 s apply.
A request whose client has gone is dropped once it has queued for a second. An earlier one is still written, because a client may close without reading.

**Readiness failed once.** It first fell back on the result of the previous quorum check, and so answered 200 just after two of three controllers were killed, which `HealthReportingIT` caught. Answering 503 after 700 ms
would make all nodes unready during each election. It now pings the controllers, which tells the two apart.

## Measurements

These include [926](926-pacing-by-rate.md) and, except for the first pair, [927](927-steering-generated-ids.md). Three nodes shared three cores of a machine at a load average of 60 to 170. One index got 20,000 documents/s with generated ids,
another 2,000 with client ids, and each two searches a second. 300 writers then flooded the first with bulks of 1,000, and resent 100 ms after a 429. Cells are before; after, 10 s into the flood, in consecutive runs.

| Pair | Documents/s, thousands | Flood's bulk p50, s | 429 p99, s | Client-id bulk p50, ms | Search p50, s | Slowest readiness, ms |
|---|---|---|---|---|---|---|
| 1 | 110; 117 | 2.7; 1.5 | 6.4; 1.7 | 1,109; 345 | 2.7; 0.5 | 839; 401 |
| 2 | 139; 74 | 2.1; 1.4 | 6.7; 1.9 | 611; 276 | 3.2; 1.7 | 373; 670 |
| 3 | 149; 68 | 2.1; 1.4 | 5.8; 1.7 | 555; 170 | 2.9; 1.7 | 375; 337 |
| 4 | 122; 89 | 2.6; 1.7 | 6.3; 2.7 | 828; 732 | 3.1; 0.6 | 378; 804 |
| The second index is flooded, with client ids | 58; 51 and 46 | 1.6; 1.4 | None; 1.3 | | 0.7; 0.2 | 293; 280 |

Latency was normal 12 s after the flood in both builds. With the flood of client ids, the other index's bulks took 328 ms instead of 1,133, and 60 writers, of which none was refused, reached 56,000 documents/s.

**The rate under a flood fell, by a quarter to a half in three of four pairs, and the cause is only partly known.** The cores were full in both builds. Reading 90 refused bodies a second took 3% of them. Indexing took 8.1 µs per document
instead of 6.4, presumably because a short backlog means smaller appends. In pairs 2 and 3, writes nearly stopped for 4 to 6 s while searches waited for indexing. One build gave 117,000 in one run and 78,000 in a later one, so the machine's noise is as large.

Switching within one cluster every 18 s, in thousands of documents/s: 36 writers took 131 and 107; 300 writers took 105 and 75, without steering 89 and 72, without this queue too 88 and 85, and with the queue and a backlog target of 55% instead
of 28%, 105 and 62. So no single part explains it, and **90% of the best rate is not shown here.**

With 36 writers instead of 300, four alternating pairs gave 75; 63, 82; 75, 72; 89, and 108; 77 thousand documents/s, a tenth less on average. Search p50 was 0.5 to 2.7 s before, and 0.9 to 1.1 after.

## The coordinator's CPU

Nothing was changed. On 20 machines the parser threads took 20% of a node: zstd 7.5, verification 4.2 (half of it zstd), splitting 2.0 and choosing types 2.3. HTTP took 3.2. [800](800-request-encoding.md) has measured the faster
settings of zstd, which cost more on the network than they save, and dropping the verification would give up a protection against corrupt data. A sixth of all CPU, the goal, is therefore not in the coordinator.
Readiness no longer lists all shards of its node, which had taken 0.9%.
