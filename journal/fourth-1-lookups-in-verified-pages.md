# fourth-1: verified pages make lookups in a large dictionary slower

**Found by** the independent test of the fixes to memory. It is a cost of [suspects-13](suspects-13-damage-during-a-search.md), and is open.

**Symptom.** With 400,000 URLs of 63 characters and 1 GB of heap, `cardinality` under `terms`, `COUNT_DISTINCT` and `MAX(LENGTH(url))` took 1.4 to 2.7 times the CPU, in three alternating runs on a loaded machine. With 10,000 URLs the ratio was 0.8 to 1.4.

**Cause,** by reading and that control. All copies are dropped at their capacity, so a lookup by ordinal in a larger dictionary often copies and verifies 8 KB.

**Not tried.** Looking a block's ordinals up in sorted order; a larger capacity on large heaps, which would keep more garbage alive.
