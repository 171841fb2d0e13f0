# eighth-1: waiting bulks deadlock after a short outage

**Found by** the independent test of the second design of the held bulks' memory ([fifth-1](fifth-1-deadlock-of-large-bulks.md)).

**Symptom.** With 512 MB of heap, 100 uploads of 1.9 MiB with the Java client's headers, for 100 indices and 4.5 s each, fill the budget and its reserve. Their pipeline is missing for 9 s, while 100 more arrive.
Afterwards 199 and 200 of them got no answer, and a standard bulk got 429. It did not show with 80 uploads. Release 0.4.0 refuses these bulks, and does not hang.

**Cause.** The share made a claim without memory the `recoveringClaim`. `MemoryBudget.mayExceedLimit` refused it for having none, and only a refusal by the share ended its turn.

The deeper cause was the rule that a bulk beyond the share may lose its hold. Bulks that had waited needed an exception from it, and that exception was a second turn, beside the budget's.

**Fix.** The third design never ends a hold for memory, and controls only growth.

- Bulks that can wait share three quarters of the budget, one tenant gets half, and tenants that are known to refuse writes only the first half.
- Beyond that, small tenants use the budget's reserve, and one bulk at a time has the turn. The budget refuses it only for requests that do not wait, and so end.
- A bulk loses the turn when it is blocked or stalled. The next gets it only if the others hold at most 1.5 times the limit. That stays true for the last holder, so some bulk can finish once its outage ends.
- A bulk yields the turn to those that queued before it arrived. A strict order would leave it unused for up to 500 ms each time, since requests poll.
- Other clients count these bulks only up to the three quarters.

| Rejected | Why |
|---|---|
| Ending the turn when the budget refuses a claim without memory | It leaves eighth-2, eighth-3 and the dropped bulks of fifth-2. |
| Writing waiting bulks to disk | A full disk is a common outage, so the share would still be needed. A partly stored bulk and a request of unknown outcome also keep state that is not in the body. |

**Cost.** After unforeseen refusals, held bulks can keep 1.5 times the limit plus one request and the reserve for a whole outage. The bound on the total is unchanged, but it was reached only briefly before.
Between three quarters and the limit, bulks of several indices start a second apart instead of at once. Above 1.5 times, large bulks of these clients wait for healthy indices too, where they used to be served and others dropped.

**Tests.** `WaitingShareTest.requestsFinishThroughRandomOutages` starts and ends outages among the uploads, with pipelines and standard clients. It failed on the second design at seed 3, and passed 100,000 seeds on this one.
It replaces a simulation whose outage began before the first request, and is weaker in one respect, as a second reader found: with unforeseen refusals above 1.5 times the limit, healthy tenants need not finish. That is the open part of fifth-2, which has its expected failures.
`HeldBulkMemoryIT.bulksWithUnforeseenRefusalsAreAllHeld` failed before.
