# durability-4: `*` reached a hidden index through its alias

Found by the independent test of durability. `POST /*/_delete_by_query` deleted from a hidden index with a rollover alias. OpenSearch skips it.

**Cause.** A wildcard selected all indices of each matching alias.

**Fix.** `*`, `_all` and an empty expression skip the hidden indices of an alias, also within a longer expression. Other patterns still follow the alias.
`GET _alias` relied on the old expansion, so its `expand_wildcards` now defaults to `all`.

**Test.** `DeletionScopeIT.selectingAllIndicesSkipsAHiddenIndexWithAnAlias`.
