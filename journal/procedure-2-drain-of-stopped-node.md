# procedure-2: `drain` reported no target while the copies were being rebuilt

Found by the independent test of the operator's tools. The drain of a stopped node exited 1, and completed seconds later.

**Cause.** Only a relocation counted as progress. The replacement of a copy that is not started is an ordinary copy.

**Fix.** A shard with all its copies assigned to other live nodes is not blocked.

**Test.** `DrainIT.reportsATargetForTheCopiesOfAStoppedNode`.
