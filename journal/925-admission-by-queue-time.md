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

Many indices with few requests each pass that limit. For them, a request that has waited 1.5 s for a parser thread in a long queue is refused too, and otherwise the primary's 5 s apply.
A request whose client has gone is dropped once it has queued for a second. An earlier one is still written, because a client may close without reading.

**Readiness failed once.** It first fell back on the result of the previous quorum check, and so answered 200 just after two of three controllers were killed, which `HealthReportingIT` caught. Answering 503 after 700 ms
would make all nodes unready during each election. It now pings the controllers, which tells the two apart.
