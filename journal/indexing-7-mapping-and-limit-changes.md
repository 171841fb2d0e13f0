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

Open: a point in time that is opened before the reindexing keeps its segments, and answers 503 for those fields. Refusing to open it would also block searches of other fields.
