# operator-5: A restore made generation 1 the write index

**Found by** the independent test of the operator's tools. A node whose clock was a day behind named generation 2 with an earlier date. After
separate restores of both indices, generation 1 took the writes.

**Cause.** `GroupRestorePlan.precedesWriteIndex` and `DataStreamMembers.ORDER` compared whole names, in which the date precedes the generation.
Generation 1,000,000 also sorted before 999,999.

**Fix.** Both use the order that aliases already had, now `IndexNames.GENERATION_ORDER`. The date only breaks ties.

**Cost.** Indices of a stream that was deleted and created again now interleave by generation. [thirteenth-1](thirteenth-1-write-index-of-a-recreated-stream.md) keeps the write role right.

**Test.** `RestorePlanTest#laterGenerationIsTheWriteIndexInAnyOrderOfRestores` failed without the fix.
