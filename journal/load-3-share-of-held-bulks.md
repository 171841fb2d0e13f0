# load-3: Compressed held bulks took all write memory

**Found by** the independent test under load, as a regression against 0.4.0. Forty Java clients sent 4 MB each, 148 KB with gzip, to a red index. Every bulk of other clients for a green index then got 429.

**Cause.** The fix of [open-2](open-2-held-bulks-without-memory.md) claimed three times the `Content-Length` once, and never checked the claim again. Decompression grew it 27 times, and a chunked body had the same effect.
[load-2](load-2-held-bulks-stop-healthy-indices.md) and [senders-4](senders-4-compressed-winston.md) came from the same mechanism.

**Fix** (since replaced by [fifth-1](fifth-1-deadlock-of-large-bulks.md)). `WaitingShare` replaces it. Each reservation of receiving, decompressing and parsing first grows the claim, and waits if the share refuses. Claims that grow can block each other, so two rules keep them moving:

- A tenant gets no new claim while one of its claims cannot grow. Otherwise small new claims would take whatever is released.
- One claim at a time may exceed the share, until it ends or its shards refuse it. A writable tenant can always get that turn, unless refused bulks already hold three quarters of the budget.

| Rejected | Why |
|---|---|
| A fixed factor for compressed bodies | Logs compress 5 to 1,000 times, and a chunked body has no length. |
| Claiming only when a bulk is refused, as 0.4.0 did | A bulk that gets no claim is already read, and can only be dropped: that was open-2. |

**Cost.** The output of pipelines and the response count toward the share but are not refused by it, since the bulk may have had an effect. They delay later claims instead. Other clients do not use this code.

**Tests.** `HeldBulkMemoryIT.compressedBulksOfManyRedIndicesObstructNoOtherIndex`, seen to fail first, and `WaitingShareTest`. `HeldBulkMemoryIT.bulkOfTheJavaClientWaitsForRequestMemory` now asserts its wait.
