# thirteenth-1: restores gave the writes of a recreated stream to an old index

**Found by** the independent test of the fix of [operator-5](operator-5-restore-order-by-name.md), which caused it. Generation 3 of the stream's first life took the role from generation 1 of its second.

**Cause.** Neither dates nor generations order the indices of every stream.

**Fix.** If the snapshot has both indices in the stream, its order decides. Generations decide only otherwise.

**Test.** Two cases of `RestorePlanTest.laterGenerationIsTheWriteIndexInAnyOrderOfRestores`, which failed before.
