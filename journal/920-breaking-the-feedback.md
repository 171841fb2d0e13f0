# Breaking the feedback of overload

An overloaded cluster no longer declares nodes absent, removes copies or moves primaries. On 20 machines at twice their capacity it had 0 absences and 0 removals; release 0.4.0 had 12 and 13,906 at a lower load.

## What started it

The logs and thread samples of an overloaded run on 20 machines, and six nodes on three cores, showed five causes.

| Cause | Evidence | Change |
|---|---|---|
| **`CarrierWatchdog` took a long queue of virtual threads for a deadlock,** and allowed 1,024 carriers | All three false absences of that run, and the first slow node, came within seconds of it. The node's run queue doubled, and the JVM's own thread took a third of a core. | It acts only if the carriers use no processor time. |
| The evidence of load missed most load | Copies were removed as too slow on nodes with 11 to 17 waiting threads. The evidence was one thread's share of waiting, and lasted 1 s. Locally, overload began and ended up to four times in two minutes of constant excess. | `RunQueueProbe` sums the waits of all threads. A shortage lasts as long again as it has, up to 10 s, and a quarter of saturated neighbors is overload. |
| A tick waited behind all queued tasks | Locally, the shard thread ran 3% of the time and waited 70%, and all three absences followed withheld heartbeats. | The end of any pass is progress, and time in the run queue does not count. |
| Latency removed copies | The limits were 8 s of lag under load, and 175 ms for pings whatever the load. | A copy stays while its node syncs any copy, for up to 30 s. Slow pings of a loaded node count after 20 s, and not under overload. |
| Moves went to busy nodes, without a bound | 23 handoffs for balance in the local run, and all primaries of a slow node at once | No move for balance goes to a loaded node, and `MoveBudget` allows one node's share of the primaries a minute. |

Two more changes have no measured gain of their own. The timeouts for heartbeats and pings of a loaded node follow the recent delays (`AdaptiveTimeout`), and a loaded peer is polled only if it has sent no frame.

## Options

| Option | Outcome |
|---|---|
| A budget of removals at the controller | Not built. A refused removal blocks writes, and the controller cannot tell a second real fault from a false one. Under overload, the budget for a copy that makes progress is simply zero. |
| A budget of rebuilds | Not built. They start after 10 minutes, or for a shard that refuses writes, and the catch-up window of the receiver paces them. |
| A longer node timeout under load | Rejected: a rack that loses power at the peak must still leave in 1.5 s. It does while heartbeats are at most 240 ms late. |
| The kernel's pressure file | Rejected: it covers the machine or control group, and ignores the affinity of the process. |
| Hold the excuse of a single node as long as its load lasted | Rejected before a run: a thread that blocks after a busy period would be found after 8 s instead of 1.8, which `HealthScenarioTest` forbids. Only overload and the rule for links use that hold. |

## Results

The changes were measured together, not one by one.

| Absences; removed copies; handoffs | Before | After |
|---|---|---|
| Six nodes on three cores with interference, far above their capacity; one run each | 3; 33; 23 | 0; 0; 0 |
| Eight nodes of two cores with interference, offered 600,000 documents/s for 110 s; three alternating runs | None | None |
| Their documents/s, in thousands | 264; 411; 444 | 399; 431; 332 |
| The same, offered 900,000 for 140 s | None in two runs; 1; 900; 6 in the third | None |
| Their documents/s, in thousands | 380; 368; 393 | 428; 421; 430 |
| `OverloadScenarioTest` at 0.75, 1 and 2 times the nominal capacity: removals; new terms | 10; 5, and 13; 11, and none | None |

In the model, the old policy survives twice the capacity, because every shard thread then waits long enough for it to notice. It fails where only some nodes are saturated. The model's
rate falls by only 5% then, so it shows the feedback but not the full collapse.

## Cost

- A busy process reads one small file per thread twice a second. An idle one reads none.
- Overload is recognized more often, and a slow disk is then removed after 20 s instead of 1.2. A saturated single node has the same limit, and 20 s instead of 3 for a slow link.
- After late heartbeats, a loaded node that dies is absent after up to 6 s instead of 1.5.
- Under overload, virtual threads can wait over 5 s for a carrier.

## Wrong guesses

- That the false absences came from collector pauses or lost packets. The adaptive timeout was built for those, before the logs showed the watchdog.
- That the end of a pass always comes soon. Deleting 16 indices closed 680 copies on one shard thread, at about 6 ms each for unmapping their segments, and a node was absent for 2 s. Each closed copy now counts as progress.
  That has no test, and the thread still does that work, so the writes of other indices wait for it.

**Tests.** `OverloadScenarioTest`, `HealthPolicyTest`, `FailureDetectorTest`, `AllocationTest`, `CarrierWatchdogTest`, `RunQueueProbeTest`.
