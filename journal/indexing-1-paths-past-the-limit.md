# indexing-1: Paths past the field limit matched wrongly

The independent test of indexing found five causes.

| Cause | Fix |
|---|---|
| The marker of a text's start or stop word was its empty token | Markers have their own prefix. A byte that is invalid UTF-8 would not survive the keyword analyzer. |
| Untyped text never matched a numeric range | It is secondary only if the path has another kind. Deciding that per shard would make results depend on the shards, so shards report their kinds through `FieldTypes`, and the query phase repeats if they differ. |
| Only the first date format parsed the query | All detection formats do. |
| `exists` patterns lacked multi-fields | They are expanded from the recorded paths. |
| Highlighting `*` saw only the shared field | The paths are taken from each hit. |

`MixedTypePropertyTest.fieldPastTheLimitMatchesAsOneBelowIt` shows it.
