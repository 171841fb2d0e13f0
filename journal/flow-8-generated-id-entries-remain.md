# flow-8: The id entry of a request with generated ids outlives its documents

Open. The independent test of replication found it by reading. It costs about 25 bytes of disk per request and copy until
the index is deleted, and changes no answer.

**Cause.** One entry serves all ids that a request generated, and does not say how many of them remain. `Compaction.isRetained`
keeps it.

**Why it stays.** The entry is also what lets the retry of such a request always get a definite answer. If it could expire, a coordinator with a slow clock would get
`outcome unknown` for generated ids too, as in runtime-6, and a shipper would then store duplicates. That is worse than the leak. Also, a compaction visits the entries in hash order, so finding out costs one random read of a batch per old
request, in every compaction. A count in the entry would change the format.

**Test.** `DiskSpaceTest.compactionKeepsTheEntryOfARequestWithoutRemainingGeneratedIds` asserts the stated limit.
