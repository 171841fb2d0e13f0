# connectors-4: An excluded alias dropped indices that the pattern selected

Found by the independent test of the clients and connectors. `app-*,-ALIAS` omitted the alias's indices although `app-*`
matches their names.

**Cause.** Only an alias with a filter was excluded as a name. Any other was expanded to its indices.

**Fix.** An alias that is excluded by name stops selecting its indices, and other names still select them. An excluded index
or data stream is dropped however it was reached. An excluded pattern still drops the indices of the aliases that it
matches, as in OpenSearch.

**Cost.** A `_delete_by_query` that relied on `-ALIAS` to spare the alias's indices must exclude them by name.

**Test.** `IndexResolverTest.keepsIndicesThatAPatternSelectsWhenTheirAliasIsExcluded`.
