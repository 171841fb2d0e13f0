# segments-2: A rebuilt index counted deleted documents

The independent test of the search index as distributed state found it. A primary that had compacted its deletes rebuilt its index, and counted 156,622 documents of 100,000.
A replica then pulled that index.

**Cause.** The primary requested parts from replicas that had not compacted. Those parts had versions whose deletes lay in the primary's own parts, where compaction had dropped them.
Only the replica compared the range with its compaction. The primary relied on not being search-ready during a rebuild, but it is after five failures, or if its directory vanishes.

**Fix.** One rule, `RangeIndexer.isShareable`, holds on both sides: a part is shared only if it starts above the copy's `compactedSeqNo`. Leases keep that true during the build.
An import has the same hazard: after a listing that ends below the importer's compaction, its history lacks the next deletes. The planner never requests such a listing, but the import now checks it too.

**Cost.** A rebuild indexes the compacted range without the replicas' threads, as most rebuilds already did. No format or message changes.

**Rejected.** A stricter `isSearchReady` would have closed the two known triggers, and left correctness to a flag about availability.

**Tests.** `SegmentSharingTest.aPrimaryDelegatesOnlyThePartsAboveItsCompaction`, `aReplicaBuildsNoPartOfItsCompactedHistory` and `aReplicaImportsNoListingThatEndsInItsCompactedHistory`.
