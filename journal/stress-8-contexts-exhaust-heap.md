# stress-8: Open scrolls and points in time exhausted the heap

Found by the independent stress test, with 500 scrolls over 1,000 shards.

**Cause.** Contexts were counted, but their views were not charged.

**Fix.** A retained context reserves 1 KiB per shard from `search.memory_limit`, on the data node and on the coordinator of a
scroll. About 0.5 KB was measured.

**Test.** `InterruptedSearchIT.openContextsAreChargedPerShard`.
