# selection-6: An idle shipper resent a bulk to an old backing index, which was deleted early

Found by the independent test of pinned bulks, in `seqstore ingest` and the documented `storeItems`.

**Cause.** Both cached the write index without an expiry. One lost response pinned a bulk to it, however long ago it had rolled over.

**Fix.** The name expires after 10 s, which bounds the retention that a line can lose.

**Cost.** Every 10 s, the bulks that start get 412 and are sent again.

**Test.** `ExternalClientsIT.anIdleShipperForgetsTheWriteIndex`.
