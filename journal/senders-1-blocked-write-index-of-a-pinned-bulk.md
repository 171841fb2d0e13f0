# senders-1: Pinned bulks lost the lines of a blocked write index

**Found by** the independent test of shippers. The documented code for pino and winston, and `seqstore ingest`, stored 20 of 30 lines when a write index was blocked until its rollover.

**Cause.** The conversion of a block to status 429 skipped a bulk with `write_index` or `resend_index`, as if its sender had chosen that index. These senders name a data stream, and only repeat what a 412 told them.

**Fix.** A pinned bulk gets the 429 too, and the 412 after the rollover. A resend to an earlier index still gets its proof, and a sender that names the blocked index as its target a 403.

**Test.** `ResendIT.defersTheItemsOfABlockedWriteIndexUntilItsRollover`, seen to fail first.
