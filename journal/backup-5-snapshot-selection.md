# backup-5: A snapshot omitted indices that its pattern named

Found by the independent test of backup. Patterns that matched an alias or had date math selected nothing, with state SUCCESS.

**Cause.** Snapshots had their own name matching.

**Fix.** They use `IndexResolver`. Restores and listings, which have no cluster metadata to resolve against, gained `_all`, date math and a leading exclusion.

**Cost.** An exclusion that matches an alias now excludes its indices, as in a search.

**Test.** `RestoreIT.selectsIndicesAsOtherRequestsDo`.
