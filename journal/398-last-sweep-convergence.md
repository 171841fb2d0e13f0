# Shards that did not converge in the last sweep

Five seeds failed with "timeout before all copies converge", for two causes. Lazy checkpoints and skipped ticks were suspected, and were
not involved.

## A position in `control` that was never durable

Seeds 310297211, 310722802 and 310908495 show a real fault, from 0648721. `createCopy` listed the shard at the log's appended position.
If the log then failed, a trim stored that position in `control`. Recovery found a shorter log ("ends at position=5638, but position=5713
was durable") and marked every copy of the node as corrupt, the last in-sync one too. The fix lists the shard at the durable position.

## A conflict after an injected corruption

In seed 311011209 the checker was wrong. The primary reported an injected corruption, and the only other candidate had returned to an
older disk image, with `maxSeqNo=21`. A third copy reported `globalCheckpoint=28`, so the controller declared a history conflict, which
only an operator ends. The injection does not damage the files, so the primary's copy was usable after a restart. The checker counted it
as surviving, and the simulated operator never chose a copy. Seed 310080879 is the same case, with an eligible copy on the older image.

| Option | Result |
|---|---|
| Force a promotion in every conflict | Rejected: it would hide a false conflict beside an intact candidate. |
| Make the injected corruption durable | Rejected: it changes the run of other seeds, on which the scenario and mutation tests depend. |
| **In a conflict, do not count a candidate that reported a corruption since its admission** | Chosen. Any other conflict beside a surviving candidate still fails the run. |

## A poll that was replaced and never answered

Seed 330569828 failed with "a repaired shard refuses writes", a real fault. A controller keeps one open metadata poll per node, and
dropped the previous one without an answer. A delayed poll can arrive after the one that the node waits for, for example from the node's
previous process. The node then received no metadata from that controller until `POLL_TIMEOUT` (30 s). Here that controller became the
leader, and the primary kept waiting for two copies that had been removed. No data was lost.

The replaced poll now fails with status 503, and the node polls again after 200 ms. A shorter timeout was rejected: it only shortens the
stall. The simulator does not send that failure if nobody waits for it, so only runs that reach the fault change.
