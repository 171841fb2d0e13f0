# connectors-10: An alias move that added before it removed dropped the alias

Found by the independent test of the clients and connectors. After `add` to `app-2` and `remove` from `app-*` the alias was gone,
and the next write created a plain index with its name.

**Cause.** A removal matched the aliases that earlier actions of the request had added.

**Fix.** It selects only those from before the request, as OpenSearch does. Its index pattern also skips aliases, as that of
`add` does since controller-17, which fixed the find's other case.

**Test.** `AliasApiIT.removesOnlyAliasesThatPrecedeTheRequestFromIndicesThatThePatternNames`.
