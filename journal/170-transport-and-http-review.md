# Review of the transport, HTTP and gets

The review found an unprotected frame header, get responses outside the memory budget, and tombstones that expired too early.

| Finding | Effect | Fix and test |
|---|---|---|
| The checksum covered only a frame's payload | A flipped bit in the correlation id gave one request another's response, such as "not found" for an existing document. One in the length allocated up to 512 MiB. | The header has its own checksum, verified before the allocation. `FrameDecoderTest` flips every bit. |
| A refused node of another cluster could still send a frame of 512 MiB | Allocation before the connection closed | Its input is discarded. |
| Only `_mget` charged sources to `http.max_in_flight_bytes`, and 32 documents late | Slow readers held memory without limit: a node with a 256 MB heap kept serving 200 connections that left responses of 1.9 MB unread. No crash was reproduced. | Every get charges its source on arrival. `DocumentApiIT#chargesUnreadGetResponsesToTheMemoryBudget` |
| `index.gc_deletes` was ignored | A compaction between a delete with an external version and an older, delayed write let the document appear | `TombstoneExpiry` now keeps tombstones for that long. |

A delete with an external version already stored a tombstone for an absent id. A plain delete of an absent id stores
nothing, and so does not advance `_version` as Elasticsearch does. That stays: no condition compares internal versions,
and storing it would cost an fsync on every copy for no change. It is now a documented difference.

Three behaviors had no regression test. Each new test fails when its behavior is removed:

| Behavior | Test |
|---|---|
| A closed inbound connection removes no replica | `NodeTest#keepsReplicasWhenAStaleInboundConnectionCloses` |
| `Transport.probeConnections` finds a dead idle connection | `TransportTest#probeClosesAnIdleConnectionToARestartedHost` |
| A pooled HTTP connection serves one more request during shutdown | `HttpServerTest#servesOneMoreRequestOnAPooledConnectionDuringShutdown` |
