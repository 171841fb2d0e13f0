# An independent check of index-wide field types

A review of [360](360-one-type-per-index.md) to [362](362-field-capabilities.md), and a recorded workload under faults. The decision protocol held under every fault.
The review found five wrong answers, all around untyped values, stale metadata and restored indices, and two ways in which a snapshot could not be restored.

## Findings

Each was reproduced before it was fixed, on a cluster or by the test.

| Finding | Fix | Test |
|---|---|---|
| With a limit of 0, write `1.5`, then 120 times `2`, and raise the limit. One shard chose `long` and no longer found 1.5; six shards chose `float`. The newest segment was indexed again first, and the scan for earlier values skipped indexed operations. | The scan also parses the first live document of each untyped path, found through the postings of `_untyped`. It runs for one shard too. | `FieldTypesIT.takesTheTypeOfTheFirstValueWhenTheLimitIsRaised` |
| `labels.key` is past the limit, `labels` is then mapped as `flattened`, and the limit is raised. The old value made `labels.key` a text field, which hid the flattened key of every later document. | Earlier operations use a later flattened field, and no path below one gets a type. | `TypeVerifierTest.indexesEarlierValuesAsKeys...` |
| After a raise, another shard makes `labels` flattened and reaches the new limit. The untyped `labels.key` counted as settled, so a query on `labels` missed it, except on a rebuilt copy. | An untyped path below a flattened field is unsettled. | `TypeVerifierTest.indexesUntypedValuesAgain...` |
| A copy whose metadata trails an imported segment refused the unknown `labels`, but found no hit for `labels.key`. | An unknown ancestor gives 503 too. | `TypeVerifierTest.refusesAKeyOf...` |
| The fields of a restored index were derived from its latest mapping. After `PUT _mapping` added a multi-field, only rebuilt copies would index earlier documents under it. | The update stores the fields. | `FieldEntriesTest.keepsTheRestoredFields...` |
| A snapshot of 48,000 text fields succeeded, and its restore got 400: 4.6 MB in one metadata change. | Each definition is written once: about 20 bytes per field instead of 96. | `FieldEntriesTest.restoresFiftyThousand...` |
| A snapshot of 1,111 indices of 1,000 fields got the same 400, at 13.6 MB. | The indices are created in several transactions, after all names are checked. | `SnapshotIT.restoresIndicesWhoseMappings...` |
| A search with partial results on an upgrading index that lacked one shard took 99 s and failed. | Its shards fail at once, and the retries no longer ask the other shards five times a second. | `FieldTypeUpgradeIT.reportsAnIndexThatLacksAShard...` |

Indexing the oldest segment first would have fixed the first finding on one shard only, and only without new writes. Scanning whole unsettled segments
would exceed the 1 s of a scan. The order was changed as well; the full scan was not built.

## Under faults

In `FieldTypeFaultIT`, 12 clients overwrite documents on five shards. A new field appears every 400 ms, with eight values of four JSON types, beside a template that
makes objects flattened. The faults are a node cut off from the controllers, a lost quorum with a killed node, an erased disk after a compaction, and a lowered and raised limit.
Each response with status 200 is compared with a model once the types are known. Then every field of every copy is, and again after a restore.

It found none of the above: it passed before the fixes too, because it accepts any type among concurrent values, and the windows of the others are narrow.
With five further rounds of random faults, seeds 2 to 4 passed with 6,777 responses and 133 to 167 fields each. It fails if a copy keeps a segment whose assumed type was rejected.

A cluster of release 0.1.0 with six shards, 59 fields of mixed types, a limit of 40, flattened keys, overwrites and a compaction matched a model after the upgrade, and after a raise, in two runs.
`MappingDifferentialIT` confirms that OpenSearch indexes `2.5` as 2 after `1`.

## Measurements

Single runs on a shared 32-core machine with a load average of 18 to 75.

| `_field_caps?fields=*` over indices that share 1,000 fields, two nodes with 2 GB | |
|---|---|
| 2,000 indices | 0.11-0.22 s; four at once 0.18-0.27 s |
| 1,300 indices, first request after a restart | 1.6 s, then 0.11 s |
| 600 indices, none of whose fields is indexed yet | 3.8 s |
| 2,000 such indices, at a load average above 70 | 503 after 30 s; the next request 5.8 s |

The last two rows are the cost of indexing, which otherwise happens within `indexing.max_delay`. Their profile is flat; the additional scan of a single shard is a tenth of it.

| 12 clients that write one document with `refresh=true` and search it | Documents | CPU of three controllers | Slowest settings update |
|---|---|---|---|
| Five fixed names, 8 s | 3,267 | 4.0 s | 74 ms |
| Five new names each, 12 s | 4,102 | 4.8 s | 56 ms |
| The same on 30 indices, which stay below the limit | 4,775 | 35.7 s | 57 ms |
| 100 new names each, limit 100,000, 15 s | 488 | 4.3 s | 32 ms |

An index has one transaction in flight and stops deciding at its limit, so new names cannot queue up on the controllers. No rate limit was added.

After an upgrade, an index of 2 million log lines answered 2.5 s after the cluster had started. Keeping the segments of 0.1.0 would save the rebuild, but that release parsed values
differently and left no record of which segments that affects. It was not built.

## Changed tests

| Test | Verdict |
|---|---|
| `ShardIndexTest.derivesTheSameDynamicFieldsInParallel` | Weaker: its 548 paths no longer reached the limit. It now sets a limit of 400 and compares the types. |
| `ShardIndexTest.rebuildsTheSameFields...` | Weaker: it ignored flattened keys and untyped values. It now counts them. |
| `OperationParserTest` | Weaker: it discarded the prefix of a keyed term. It now decodes it. |
| `QueryPhaseTest` | Weaker: no shard had both numeric variants any more. A new case has. |
| `SearchIndexIT`, `CatalogApiIT`, `MappingTest`, `LuceneEquivalenceTest`, the lowered-limit case | As strict. |

## Three more, found by reading

Each was a piece of state that did not say under which assumption it was made. The first two were reproduced by their tests before the fix. For the third, a test on a
real node passed without the fix, because the upgrade collected the fields before the first write arrived; it was dropped for tests of the two parts.

| Finding | Fix | Test |
|---|---|---|
| After a loss of metadata, a path got another type and then its old one as a variant. A segment that was not verified in between kept `"7"` as text. | The indexed name of a variant includes the kind of the path's type, as in `value#text/long`. | `TypeVerifierTest.followsAnotherTypeWhenTheLostOne...` |
| A template that disables an object did not remove the untyped values below it, if the limit was reached again first. | A segment records how many dynamic containers were above each untyped value. | `TypeVerifierTest.indexesUntypedValuesAgainWhenATemplate...` |
| A write that reached a lower shard before the upgrade had collected the fields decided a field that only a higher shard had. | The migration adds a mapping version, so the collection can skip later operations. They are then decided in the order of their writing. | `FieldScannerTest`, `ControllerMigrationTest` |

Rejected for the first: listing the types in the commit, which misses imported segments and merges. Rejected for the second: deriving from the latest mapping whether a container excludes a path. An
operation uses its own mapping version, so a segment could have stayed unsettled after every reindexing.
