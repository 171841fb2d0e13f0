# tenant-5: Counts through filtered aliases crashed a node

Found by the independent test of tenants. 16 concurrent counts through 20 aliases with 8 MB of filters exhausted 256 MB.

**Cause.** Each request parsed every filter before any budget was charged.

**Fix.** A search first reserves the trees in the search budget. `_cat/count` and `_delete_by_query` reserve them in the budget of their request.

**Cost.** A node that coordinates a search and holds one of its shards is charged for both trees, so large filters get 429 sooner.

**Test.** `ExpensiveRequestsIT.chargesAliasFiltersBeforeParsingThem`.
