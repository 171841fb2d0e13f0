# indexing-7: Wrong answers after changes of the mapping or the field limit

The independent test of indexing found it. `MappingChangeTest` shows the cases.

| Case | Fix |
|---|---|
| A container was decided where the latest mapping has an object | It is refused. |
| A later `null_value` applied only on copies that indexed late | It never applies. |
| A scalar replaced an object in `_mapping` | The members are kept. |
| `_mapping` listed a field below `dynamic: false` | It is omitted. Indexing its later values was rejected: copies would differ by when they saw the decision. |
| A `copy_to` target answered during reindexing | It gets a 503. |
| Object templates were ignored past the limit, so copies differed after a raise | Excluded members are skipped, and flattened keys are untyped keywords. |
| A flattened variant that is not the type caused endless reindexing | Only the type counts. |

A point in time that was opened before the reindexing kept its segments, and answered 503 for ever. Opening one now waits for the reindexing, which delays it also
for other fields. One that was opened without a quorum answers 404 for those fields, so the client opens another (`PointInTimeIT`, `FieldTypesIT`).

## What the seeded test found after those fixes

`RandomMappingChangeTest` mixes writes to two shards, mapping updates, limit changes, quorum losses, merges and restarts. Before the fixes above, 79 of its 500 seeds fail, among them with
the cases of indexing-13. After them, a first version failed 11 of 300:

| Case | Fix |
|---|---|
| Members of a template's object were skipped past the limit, and nothing recorded that. Copies differed once the member was mapped. Without a quorum they were indexed instead. | The segment records the undecided object, and is indexed again when it is decided or can no longer be. |
| A scalar was lost if its template is `flattened` and the path has members | It gets the default type. |
| A container that was decided after `dynamic: false` applied on copies that indexed late | It applies only below a dynamic object. |
| An untyped value stayed searchable below an object that was decided later | The segment is indexed again. |
| The `copy_to` target of a dynamic field answered during reindexing | It gets a 503. |

Wrong guess: excluding members by the template of their operation alone needs no record, but drops the values of an object that existed before the template.

## The open tail brought one case back

A point in time that was opened after a raise of the limit answered 404, in one of six runs of the reproduction. Opening it waits until the index reports no unsettled segment,
and each verification replaced that flag. The merger and a commit verify only the sealed segments, so they reset it while the tail was unsettled.
Now only a verification that includes the tail resets it (`TypeVerifierTest.reportsAnUnsettledTailAfterTheSegmentsAloneAreVerified`).
The cause was found by reading; the failed run was not traced.
