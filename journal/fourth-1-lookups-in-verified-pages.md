# fourth-1: verified pages make lookups in a large dictionary slower

**Found by** the independent test of the fixes to memory. It is a cost of [suspects-13](suspects-13-damage-during-a-search.md).

**Symptom.** With 400,000 URLs of 63 characters, `cardinality` under `terms`, `COUNT_DISTINCT` and `MAX(LENGTH(url))` took two to four times the CPU of 0.4.0. With 10,000 URLs they did not.

**Cause.** All copies were dropped at their capacity, so a lookup by ordinal in a larger dictionary often copied and verified 8 KB.

**Fix.** Decoders still read only verified copies.

- Distinct counts need each term's hash once. After as many lookups as the dictionary has blocks, `TermHashes` hashes a whole block per lookup, whatever the dictionary's size.
- A page that is loaded again after its eviction counts towards a second capacity, of 1/16 of the heap and at most 256 MB. Scans never use it.

CPU milliseconds per search of 1.2 million documents, in three alternating runs on a heavily loaded machine. The answers were equal. The two changes were measured only together.

| Search | Heap | 0.4.0 | Before | After |
|---|---|---|---|---|
| `cardinality` under `terms` | 1 GB | 600 to 780 | 1,350 to 1,530 | 180 to 350 |
| | 256 MB | 860 to 1,020 | 3,070 to 4,080 | 280 to 450 |
| `COUNT_DISTINCT BY` | 1 GB | 540 to 690 | 1,180 to 1,440 | 210 to 290 |
| | 256 MB | 790 to 850 | 2,880 to 4,050 | 360 to 490 |
| `MAX(LENGTH(url))` | 1 GB | 1,260 to 1,530 | 3,730 to 3,990 | 1,570 to 2,430 |
| | 256 MB | 1,470 to 1,840 | 4,210 to 4,840 | 3,540 to 3,920 |

**Cost.** Up to 1/16 of the heap, until the next search of the segment or the next eviction.

**Remains.** An ES|QL function of a keyword whose dictionary exceeds the second capacity, as in the last row. Each search also drops its segments' copies when it starts, so concurrent searches of one segment load more.

**Rejected, by reasoning.** Sorting a batch's ordinals: its 1,024 rows fall into 3,000 pages. One larger capacity: every scan would keep more garbage alive.

**Not tried.** Checksums of parts of a page, computed at its first verification, so that a lookup copies only its term block.

**Tests.** `TermHashesTest`, `VerifiedPagesTest`.
