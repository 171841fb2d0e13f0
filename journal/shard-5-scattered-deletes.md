# shard-5: A compaction refused to run although its output would fit

**Found by** the independent test of one shard. With nine of every ten small documents deleted, a disk stayed at the flood stage.

**Cause.** The plan reads only metadata, and counted a whole block if one source in it survived. It thus expected to release nothing.

**Fix.** If that estimate does not fit, the plan compresses the survivors of the oldest segments in memory, and uses their real size.

**Rejected.** Counting a block in proportion to its survivors can be too low, and a full disk fails the log of every copy.

**Cost.** On a disk that is short of space, a compaction reads and compresses twice.

**Test.** `DiskSpaceTest#compactionOfScatteredOverwritesNeedsFreeSpaceOnlyForTheSurvivors`.
