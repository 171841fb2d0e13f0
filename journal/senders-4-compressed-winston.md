# senders-4: winston with compression was not held

**Found by** the independent test of shippers. Once other held bulks took half of the memory, winston with `compression: true` was refused, and stored 0 of 50 lines.

**Cause.** winston is recognized by the member `attempts` of its action line, which was searched in the compressed bytes. The bulk got no claim in advance, and none was left when it needed one.

**Fix.** The client is identified from the decoded first line, as the index is in [load-2](load-2-held-bulks-stop-healthy-indices.md).

**Test.** The second case of `HeldBulkMemoryIT.compressedBulksOfManyRedIndicesObstructNoOtherIndex`, seen to fail first.
