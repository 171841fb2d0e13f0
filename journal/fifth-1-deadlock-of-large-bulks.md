# fifth-1: Large chunked bulks of the Java client deadlocked on a healthy node

**Found by** the independent test of the fixes, as a regression against 0.4.0. With a heap of 512 MB, four concurrent bulks of 33 MiB got no answer, and neither did a bulk of one line for another index.

**Cause.** Two exemptions disagreed. The share of [load-3](load-3-share-of-held-bulks.md) let one request grow while the others kept their partial bodies. The budget counted those bodies as older, and refused it.
[fifth-2](fifth-2-held-bulks-of-unknown-outages.md) and [fifth-4](fifth-4-claims-of-unfinished-uploads.md) came from the same mechanism, which also claimed three times a length that had not arrived.

**Fix** (later replaced by that of [eighth-1](eighth-1-deadlock-after-an-outage.md)). A claim is the memory that its request holds now, and the share orders requests within each tenant.

- Bulks that can wait share half of the budget.
- Beyond that, a tenant that is known to refuse writes waits. Every other tenant proceeds with its oldest bulk, and with others up to 1/32 of the budget.
- Only such an oldest bulk may take the budget's exemption. It keeps its age and the exemption when refused, and yields only to older requests that do not wait. So it can finish.
- A bulk that grew beyond the half is held only while held bulks fit in three quarters.
- Bulks that have waited for an outage are always held, and so grow beyond the half one at a time. A first version lacked this rule: when two stopped nodes of three returned, 3 of 14 bulks got 503.

| Rejected | Why |
|---|---|
| Counting only bulks that have been refused | A burst to a paused primary fills the budget before the first refusal. |
| One oldest bulk for the whole node | A slow upload would stop all tenants. |
| Holding every bulk that has been read | Enough indices whose refusal is unknown would fill the budget, and stop the healthy ones. |

**Cost.** The last rule gives up a part of [open-2](open-2-held-bulks-without-memory.md): a bulk whose refusal could not be foreseen gets its error above three quarters, as it did above half in 0.4.0. To keep it, the node would have to write it to disk.
A backlog that fills the share drains one bulk at a time: 40 compressed bulks of 4 MB took 18 s after their outage, with a heap of 512 MB on an overloaded machine.

**Tests.** `WaitingShareTest` simulates 600 runs of 40 growing requests, and checks progress and bounds. `HeldBulkMemoryIT.largeChunkedBulksAllFinish`.
