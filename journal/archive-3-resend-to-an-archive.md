# archive-3: A resend to an archived index duplicated every line

**Found by** the independent test of the archive. A response was lost, and the index was rolled over and archived before the client
reconnected. The resend got 412 for all 100 stored lines, and the documented function stored them again.

**Cause.** Status 412 was sent wherever the pinned index did not take an item, and clients read it as "not stored". That followed only for
a `create` that a blocked primary had refused. An archive has no primary, an index that had [lost its alias](suspects-9-resend-through-a-moved-alias.md)
was never asked, and a blocked primary refuses an `index` action without regard to its id.

**Fix.** `PinVerifier` looks every refused item of a resend up in the pinned index, under the id and routing that its pipeline produced.
A stored item gets 409, an absent one 412, and a failed lookup 503. Without a lookup, only an item without an id or a deleted index gives 412.

| Option | Outcome |
|---|---|
| Each client looks its ids up, as `seqstore ingest` did | Rejected: it needs a read privilege, and [cannot know a pipeline's keys](suspects-8-ingest-with-pipeline-keys.md). |
| Give every `create` on an archive its 409 | Rejected: each refused write would read the store, and the alias would need a second mechanism. |
| Trust a blocked primary's refusal of a `create`, and look up only the rest | Rejected: it saves 0.5 s per bulk on a rare path, for a second rule. |

**Cost.** One get per refused item, 32 at a time; other bulks do none. In one run with three nodes on four cores and 700,000 documents, a resend of 5,000
items took 0.3 to 1.1 s on an `fs` archive, and 0.5 s for absent items on a blocked index. A resend waits while the archive's store is down.

**Tests.** `ResendIT` combines six ways to refuse with three pipelines; 20 of its 23 cases failed before. `ShipperFaultIT` runs
`seqstore ingest` and the documented function through lost responses, archives, alias moves, a kill and a partition.
