# leads-12: Five smaller wrong answers

Found by the independent test of earlier leads.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `_delete_by_query` missed documents after a restore | See [backup-4](backup-4-partial-search-after-restore.md) | | |
| It answered 429 after it had deleted documents | It returned the highest status of its failures | 503 once a document is deleted | `FloodStageIT` |
| Generations that were restored in turn made the oldest the write index | Restored indices were prepended | Backing indices are ordered by name. The write index keeps its role unless it had already rolled over. | `RestoreIT.ordersGenerationsThatAreRestoredOneAtATime` |
| A restore left overlapping templates with one priority | Restored templates were not compared with stored ones | 400 before any change | `RestoreIT.refusesATemplateThatOverlapsAStoredOne` |
| `safe_to_stop?nodes=a&nodes=b` checked only `b` | The last value of a parameter won | 400 | `DocumentApiIT.refusesAParameterWithSeveralValues` |
