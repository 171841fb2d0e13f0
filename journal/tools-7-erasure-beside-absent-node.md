# tools-7: The erase procedure passed, or never ended, beside an absent node

Found by the independent test of the operator's tools. A paused former holder kept the source although every check passed. An
absent copy that had been rebuilt elsewhere held back compaction, and no step said so.

**Cause.** A force merge counted only the copies on reachable nodes.

**Fix.** It counts each data node that is absent or fails as a failure. The procedure names the remedy: start the node, or remove
it.

**Cost.** `_shards.failed` of every force merge is above 0 while a data node is absent.

**Test.** `ErasureIT.forceMergeFailsUntilAnAbsentNodeIsRemoved`.
