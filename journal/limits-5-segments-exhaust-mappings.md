# limits-5: Fewer than 5,000 active shards used up the memory mappings

**Found by** the independent test of the limits. With 4,900 data streams, the JVM aborted at 65,530 mappings after 17 to 25 lines per stream.

**Cause.** Each search segment is a mapping. Merges bounded them per shard, at 12 to 128, but nothing bounded the node's sum or slowed writes when merges lagged.

**Fix.** `MappingBudget` counts the mapped search and storage files against `vm.max_map_count`. From 50%, every copy merges any adjacent segments that grow the largest by half, and restored terms are evicted.
Replicas merge for themselves then, since the primary's node may have mappings to spare. From 62% writes slow down through the pressure of the indexing backlog, and at 75% they get 429. That leaves a segment and a merge for each of 5,000 copies.
At 92% a search segment is refused its mapping, which closes that index until a later attempt.

**A wrong guess.** A pressure of 1 was expected to stop writes. But indices without a backlog are exempt up to 1.5, so the budget charges all indices and reports 2 at the limit.

**Rejected.** Reading small segments into native memory: it would move the limit to the heap, where each segment also has objects.

**Cost.** More merging on a node with over 32,765 mapped files, and none below. Stored files are counted but never unmapped, so a node that has read 49,000 of them refuses writes until it restarts or loses copies.

**Tests.** `FileBudgetsTest.scarceMappingsMergeFewSegmentsEvenOnAReplica` and `.writesStopWellBeforeASegmentIsRefusedAMapping`. The original case ran 74 rounds with a peak of 50,037 mappings.
