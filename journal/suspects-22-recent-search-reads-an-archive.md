# suspects-22: Searches of recent time got 503 while the store of an old archive failed

Found by the test of earlier leads: with a range without lines, with `_doc` as a tiebreaker, and with an aggregation on a field that the archive lacked.

**Cause.** The coordinator searches one index of each combination of field types, and for `_doc` the oldest. If that was an archive, its node opened it.

**Fix.** The node that serves an archive compares the range with the bounds in the metadata. Outside them, it searches an empty view with the fields of the index, which gives the same types. That also covers a search of one index, or with a routing.

**Rejected.** Preferring a local index as the representative, because a class can have only archives. Omitting the archive, which changes the types in the response.

**Cost.** One more pass over the body per archived shard. A scroll and a point in time still open their archives.

**Test.** `RepositoryOutageIT.searchesRecentTimeWithoutTheRepositoryOfAnOldArchive` compares the responses with those from before the archiving.
