# replication-7: An update exhausted the heap of successive primaries

Found by the independent test of replication, and as stress-5 by the stress test. One update of a document with nested arrays ended the primary, and its retry ended the next.

**Cause.** The primary built JSON trees of the document and the update, at up to 50 times their size, on all shard threads at once.

**Fix.** `PartialDocument` indexes the members of the update by offset and merges them into the document as a stream. Charging the trees to a budget would have refused documents within the documented limits.

**Tests.** `DocumentUpdaterTest.allocatesLittleForDenseJson`; `agreesWithAMergeOfTrees` compares 20,000 random merges with a merge of trees.
