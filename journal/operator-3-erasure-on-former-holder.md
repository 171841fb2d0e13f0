# operator-3: Erasure misses a former holder

**Found by** the independent test of the operator's procedures. The source stayed in the log of a node that had held the shard.

**Cause.** A force merge went only to nodes with an assigned copy.

**Fix.** `_forcemerge` erases the write-ahead log of every running data node.

**Cost and limits.** Every data node flushes its copies.

**Test.** `ErasureIT#forceMergeErasesTheLogOfANodeThatNoLongerHoldsACopy`.
