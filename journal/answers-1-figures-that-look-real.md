# answers-1: Answers that looked real

| Case | Decision |
|---|---|
| `logs,eu:logs-*` omitted the remote cluster, because the pattern matched no local name | 400 for a `:` in any part of an index expression, also of a snapshot or restore. `*:logs-*` too: Elasticsearch without remote clusters returns nothing, but whoever writes it expects some. |
| `index_total: 0` and no merges | Operations, indexing time, merges and their time are counted per copy. |
| The other counters of `indexing` and `merges` | -1. The Java client refuses a section that lacks one, and omitting both sections would remove the documented `backlog_operations` and `current`. Counting failures and no-ops per copy would add work to every write. |
| The action `shrink` | 400. Users count on it to stay below the shard limit. A stored policy still rolls over and deletes. |
| `index.mapping.ignore_malformed: false`, `index.search.default_pipeline` | 400. The first promises refusals, the second changed results. |
| `forcemerge`, `set_priority`, `migrate`, `unfollow`, `total_shards_per_node`, the `index.max_*` limits | Still accepted. Ignoring them changes no answer, and common templates have them. |
| The slow log thresholds | They work; see [593](593-slices-and-automatic-intervals.md). |

**Tests.** `IndexResolverTest`, `CatalogApiIT.countsOperationsAndMerges`, `LifecycleApiIT`.
