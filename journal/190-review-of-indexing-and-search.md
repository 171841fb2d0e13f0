# Review of indexing and search

A model that wrote none of the code read the changes to search, indexing, REST and the CLI since a8ff2c1, and reproduced and fixed two wrong answers and one disk leak.

## Fixed

| Defect | Cause | Fix | Test |
|---|---|---|---|
| After `index.mapping.total_fields.limit` was lowered, a search found 500 of 3,000 documents, and the count depended on how a copy split its backlog. | A parallel part that added no field was assumed to contain none of its predecessors' new fields. A part at the limit ignores them instead. | The part is indexed again if it started at or above the lowest limit of any mapping version. | `ShardIndexTest.indexesAKnownFieldInEveryPartAfterTheLimitIsLowered` |
| Segment files accumulated until the next restart while a mapping version had not reached the node: 38 files in one attempt. | That error is retried without reopening the index, and the parts that had succeeded kept their files. | A failed build deletes its files. | `ShardIndexTest.leavesNoFileWhileAMappingVersionIsMissing` |
| A `composite` `after` value of another JSON type, such as `"1"` for a `long`, returned an empty or a repeated page. | Values of different types are ordered by type. | Status 400 unless some shard has that type. | `QueryPhaseTest.refusesACompositeAfterValueOfAnotherType` |

The first idea for `after` was to coerce the value to the field's type, as Elasticsearch does. It was dropped: if the field is a number in one index and a keyword in another, the keyword `"5"` would restart the numbers, and paging would not end.

## Changed tests

- `SearchIndexIT` had become weaker. All its tests scrubbed every 500 ms, so the scrub could find the damage that `rebuildsDamagedIndicesFromCompactedHistory` expects ordinary reads to find. Only the scrub test sets that interval now.
- `CatalogApiIT.checksMappingUpdatesAgainstDynamicFields` keeps every assertion, but moved to two shards because a single shard now keeps a path's first type. `keepsTheFirstDynamicTypeOfASingleShard` covers one shard again.
- The other changed tests of these modules and of `tests` are as strict as before.
- New tests cover nested objects in `fields`, the refusal of a nested sort, the refused index settings, and the sort shortcuts against a search that skips nothing. They found no defect.

## Suspicions that the code refuted

- A compaction that races with a new lease could store a truncated field list. Its limit is then at or below `compactedSeqNo`, so it drops and publishes nothing.
- `prepareRanges` could count a segment's matches twice. The collector reads the known count before it.
- Importing the rest of an overlapping range could miss deletions. The import applies all deletions of the range.

## Left unchanged, from reading only

- A primary's indexing thread waits for its delegated parts, so a paused replica costs it a 2 s timeout, which can repeat 3 s later.
- A search on a returning copy can wait behind that copy's queued recovery task, which is paused for up to 20 s during catch-up.
- Failover, file copy and forced promotion during a delegated build were checked by reading, not by a new test.
