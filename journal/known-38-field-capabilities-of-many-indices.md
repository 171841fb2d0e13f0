# known-38: `_field_caps` is slow over many unindexed indices

An earlier check measured 20 s, or a 503 after 30 s, for 2,000 indices. On three nodes, with one unindexed document of 200 fields in each of 2,000 indices, the first request
took 14 s on a loaded machine and the next ones 0.4 s and 0.2 s, all with status 200. The time is that of indexing and deciding every index once, and that work continues after a 503.
No promise is broken, so nothing was changed.
