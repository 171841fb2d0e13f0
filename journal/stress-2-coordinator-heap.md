# stress-2: Pausing one node crashes the coordinator of bulks

**Found** by the independent stress test. Clients filled `http.max_in_flight_bytes` with incompressible bulks of 2.2 MB, another node was paused, and the
coordinator ran out of heap.

**Cause.** A waiting bulk retained about five times what it was charged: a whole 4 MiB pool chunk in five G1 regions, the compressed shard
requests, and an encoded copy of each attempt in the send queue.

**Fix.** Bodies over 1 MiB are not pooled, and are charged in whole regions. A write reserves its length again before it is compressed, and then
keeps the compressed size. An attempt is encoded only when its connection can write it. Copies and padding cause no 413, so the size limits are unchanged.

**Cost.** Large bodies are allocated for each request. Fewer incompressible bulks fit in the budget at once. Throughput was not measured.

**Test.** `RequestMemoryIT.chargesWaitingBulksForTheirShardRequests`.

## With the column engine

The reproduction ran out of heap once more, on the first build with column bulks. That failure did not repeat, so its cause is not confirmed. In two heap dumps of the
coordinator (256 MB), segment builders held 70 MB or more against an `indexing.memory_limit` of 51 MB, and about 32 MB of that were free arrays.
A builder kept every array that it had outgrown, and its limit counted only those in use. It now drops free arrays before an allocation would exceed the limit (`BuildBuffersTest`).

| Build | The coordinator's largest heap after a full collection, MB, per cluster |
|---|---|
| Before, alternating with the next row | 194, 205, 208 |
| After | 172, 194, 163 |
| After, five other clusters | 179, 163, 164, 206, 182 |
| Release 0.3.0, earlier | 153, 166, 184, 160 |

The machine was shared, and the ranges overlap. The effect on indexing speed was not measured.

**Still open.** A term table doubles before the builder checks its limit (16 MB in a limit of 25 MB), an array of a power of two takes one more G1 region than its length,
and the batch and column block that a builder reads (4 MB each here) are not charged.
