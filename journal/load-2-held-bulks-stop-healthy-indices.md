# load-2: Held bulks of a red index stopped the Java clients of healthy ones

**Found by** the independent test under load, as a regression against 0.4.0. With 50 MB held for one red index, a compressed bulk for a green index stayed unread.

**Cause.** The index was searched in the compressed bytes, so all these bulks were one tenant, which got nothing of the last quarter of the share. About eight red indices also used up that quarter without compression.

**Fix.** `BodyPrefix` collects the first chunks of a bulk of the Java and JavaScript clients until it can decode the first line, however the body is compressed or chunked. The last quarter goes only to an index that is not blocked,
has a shard that accepts writes, and has no bulk that is being resent. See also [load-3](load-3-share-of-held-bulks.md).

**Cost.** Up to about 16 KiB and one chunk per connection are outside the budget, and one line is decoded twice. A bulk is still charged to its first index. A zstd body whose first block exceeds the prefix has no known index.

**Tests.** `HeldBulkMemoryIT.compressedBulksOfManyRedIndicesObstructNoOtherIndex`, `BodyPrefixTest` and `WaitingShareTest`.
