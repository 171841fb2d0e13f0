# stress-2: Pausing one node crashes the coordinator of bulks

**Found** by the independent stress test. Clients filled `http.max_in_flight_bytes` with incompressible bulks of 2.2 MB, another node was paused, and the
coordinator ran out of heap.

**Cause.** A waiting bulk retained about five times what it was charged: a whole 4 MiB pool chunk in five G1 regions, the compressed shard
requests, and an encoded copy of each attempt in the send queue.

**Fix.** Bodies over 1 MiB are not pooled, and are charged in whole regions. A write reserves its length again before it is compressed, and then
keeps the compressed size. An attempt is encoded only when its connection can write it. Copies and padding cause no 413, so the size limits are unchanged.

**Cost.** Large bodies are allocated for each request. Fewer incompressible bulks fit in the budget at once. Throughput was not measured.

**Test.** `RequestMemoryIT.chargesWaitingBulksForTheirShardRequests`.
