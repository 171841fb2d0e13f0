# search-7: A large integer became a float

The independent test of search found it. An integer from 2^63 was detected as a decimal, so deleting one id deleted its neighbors.

Such a value is now an `unsigned_long`. One beyond 64 bits is a string of a `long` field, which `NumericStringsQuery` compares exactly; sorts and aggregations omit it with a warning.
A `double` was rejected because it still merges ids. The segment and commit formats have new versions, so the upgrade and a rollback rebuild each search index, and the
two releases exchange no segments.

**Open in 0.3.0.** A path that an earlier release has made a `float` stays one, also through a snapshot, and also if a primary on 0.2.0 decides it in a mixed cluster.
No fix is possible: an index whose first value was 0.5, since deleted and compacted, has the same type and documents, and there the rounding is right.
Before a compaction the history tells the two apart, but a new type is wrong there too: `_mapping` has reported `float`, so a client can have written or can still write a fraction,
which an integer type truncates. Copy the documents into a new index.
`SearchUpgradeIT.matchesLargeIntegersThatThePreviousReleaseIndexed` was expected to fail.

**Upgrade and restore differed.** The independent test of maintenance saw an index of 0.1.0 upgrade to `unsigned_long`, while its snapshot restored as `float`.
The snapshot has the type that 0.1.0 reported. The upgrade found no commit of the search index, so it parsed the operations under the new rule; after a flush and 70 s it also gave `float`.
Parsing under the old rule was at first rejected, because both then round, but the new rule [truncated fractions](numeric-2-upgrade-truncates-fractions.md). `FieldTypeUpgradeIT.matchesLargeIntegersInASnapshotOfTheRelease` was expected to fail.

**Refuted.** An explicit `unsigned_long` that a mixed 0.2.0 and 0.3.0 cluster wrote was suspected of matching no value from 2^63. In four runs every copy matched exactly through every node:
while mixed, after a rollback and after the upgrade. Only 0.1.0 omitted those values.

`MixedTypePropertyTest.integersMatchExactly` shows it.

**Fixed in 0.4.0.** "No fix is possible" assumed that the type decides the precision. [Dynamic numbers](610-dynamic-numbers.md) keep the `float` in the mapping, and put the integer in a variant.
`SearchUpgradeIT.reindexesTheValuesOfRelease020UnderTheTypesThatItChose` and `FieldTypeUpgradeIT.matchesLargeIntegersInASnapshotOfTheRelease` require exact matches.
