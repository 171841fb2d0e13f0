# stress-3: Mapping updates crashed a node, also at each restart

Found by the independent stress test. 24 updates of 30 indices with 500 fields exhausted 256 MB.

**Cause.** Each update logged every earlier version of every index again.

**Fix.** That of controller-7. A change of many indices also stops planning once it exceeds the size of a transaction.

**Test.** `MetadataMemoryIT.acceptsLongMappingHistoriesOfManyIndices`.
