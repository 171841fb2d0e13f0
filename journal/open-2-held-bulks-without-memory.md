# open-2: A node without request memory refused bulks that their clients drop

**Found by** the independent check of [clients-2](clients-2-request-level-429.md), and listed as a known issue since. The Java ingester dropped a bulk, and pino stopped logging, when
`http.max_in_flight_bytes` was full, or when held bulks already took half of it.

**Cause.** A bulk was held only after it had been read and parsed. Each earlier step that reserves memory threw a 429: receiving, decompressing, parsing, and reserving the shard requests.

**Fix.** A bulk of pino, winston or the Java client claims three times its length in the share of held bulks before its first byte is buffered, so it can be held whatever follows. While the claim or a chunk does not fit,
the connection stops reading and sends interim responses. Decompression and parsing release what they reserved, and run again after 10 to 500 ms. An index that holds little may use a further quarter of the budget,
or the outage of one index would stop these clients for all others.

| Rejected | Why |
|---|---|
| Never refusing a later reservation of an admitted bulk | Any client can send the header, and 100 KB of gzip can expand to 100 MB. |
| Claiming only during an outage | The bulks that fill the budget arrive before the first one is refused. |

**Cost.** These clients have at most a sixth of the budget in bodies in flight, 200 MB at a heap of 6 GB, and wait beyond that. This version underestimated and misclassified compressed bodies; [load-3](load-3-share-of-held-bulks.md) replaced it.
A node that is down, or at its limit of connections or handlers, still holds nothing.

**Tests.** `HeldBulkMemoryIT#bulkOfTheJavaClientWaitsForRequestMemory` was an expected failure. `#bulksBeyondTheirShareStayUnreadAndAreStoredLater` replaces a test that demanded a timeout beyond the share: it requires
that other clients keep their memory, and that every bulk is stored once. `HttpServerTest#aRequestThatWaitsForMemoryIsServedOnceItIsReleased` covers the retries of receiving and decompressing, but not that of parsing.
