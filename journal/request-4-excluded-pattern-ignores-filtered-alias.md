# request-4: An excluded pattern ignored a filtered alias

Found by the independent test of clients. `app-*,-hold-*/_delete_by_query` deleted documents of an index with the filtered alias `hold-acme`.

**Cause.** An excluded pattern dropped only the indices of aliases without a filter, in the wrong belief that OpenSearch does the same.

**Fix.** It drops the indices of every alias that it matches.

**Cost.** `tenant-*,-tenant-b*` selects nothing of an index that both tenants' aliases share. `tenant-*,-tenant-b` still does.

**Test.** `IndexResolverTest.dropsTheIndicesOfAFilteredAliasThatAnExcludedPatternMatches`.
