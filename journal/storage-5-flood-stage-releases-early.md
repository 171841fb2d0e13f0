# storage-5: A copy at the flood stage released history that another still needed

**Found by** the independent test of the core, by reading, and by the simulator with seed 820011214. Both are gaps in storage-2. After the promotion of that copy, another took files within its retention window.

**Cause.** The copy took the age of its absence for that of its checkpoint, which a catch-up advances. It also trusted metadata from before its own admission.

**Fix.** The checkpoint must be 10 s old, and the controllers must confirm the metadata.

**Cost.** Such a copy compacts up to 10 s later, and not without a quorum.

**Test.** `RetentionScenarioTest#copyThatReachesTheFloodStageInACatchUpKeepsWhatOthersHaveNotPersisted`, `#copyAtTheFloodStageReleasesNothingWithUnconfirmedMetadata`.
