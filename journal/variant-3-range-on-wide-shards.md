# variant-3: A range on all fields of a wide index gets 429

The independent test of variants found it, with a date range, 4,000 untyped paths, 5 shards and a heap of 512 MB. It is open, and `SearchMemoryIT#answersARangeOnAllFieldsOfAWideIndex` is expected to fail.
It is a cost of [request-6](request-6-token-of-negative-number.md): release 0.2.0 answered, but skipped those paths.
By reading, each shard records an assumption for each kind that a path lacks, so the memory grows with paths times shards.
