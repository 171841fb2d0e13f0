# twelfth-5, thirteenth-3: a line that fits its pipeline only without its bulk is refused

**Found by** the independent test of the corrections of [eighth-1](eighth-1-deadlock-after-an-outage.md). At a limit of 16 MB, a bulk of 12.3 MB ended at a line of 64 kB, and winston resent its stored part. With defaults and 1 GB of heap, a document of 5.6 MB of tiny objects got 413 beside 12 MB of others. It is open.

**Cause.** The body stays in memory until the response, so no round can make room for that line.

**Attempts.** Failing only that line would store the rest, but winston would then duplicate more. Reserving it outside the limit of one request would raise the bound of the heap by a tenth, and nodes of 256 MB already come close to theirs.

**Test.** `HeldBulkMemoryIT.storesALongLineThatFitsOnlyWithoutTheBodyOfItsBulk` is expected to fail.
