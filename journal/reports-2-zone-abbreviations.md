# reports-2 and queries-7: Zone abbreviations gave wrong instants

**Found by** the independent tests of dates and of queries. With a `z` pattern, BST and IST were UTC, EST in July was summer time, and PST in the repeated hour was an hour early. The Philippine PST was 16 hours late, without a mark.

**Cause.** java.time resolves an abbreviation to a region, for BST and IST to Africa/Abidjan. `LogTimestamps` had its own table, with one meaning of PST.

**Fix.** `ZoneNames` has the offsets of each abbreviation, for mappings, queries, pipelines and ES|QL. Without a write time it takes the most common meaning. With one, which `@timestamp` has in the index and in the `date` processor, it takes the meaning
within 15 minutes of the write, or else the most common one that is not over 3 hours ahead. A `@timestamp` is [marked](open-12-timestamps-without-a-single-reading.md) unless the write confirms the common meaning.
An abbreviation outside the table counted only if it was a name of the region that java.time chose, which [zones-2](zones-2-zone-names-refused.md) undid.

**Rejected.** The nearest meaning: a line from Chicago that is over 30 minutes late would be taken for one from Havana. Marking every PST: each search of a Californian stream would warn all winter.

**Cost.** Late lines with PST, CST, CDT, AST, BST or IST are marked. The search format stays, so in an existing index with a `z` format, a segment of 0.4.0 keeps its wrong instants until it is rebuilt, and copies can differ in those values.

**Tests.** `LogTimestampsTest.readsTheZoneAbbreviationOfAPatternAsAnOffset`, two rows of `DateParserTest`, and those of open-12.
