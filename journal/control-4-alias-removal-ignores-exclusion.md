# control-4: An alias removal ignored an excluded index

Found by the independent check of the fix of connectors-10. `remove` from `current,-logs-3` took the alias from `logs-3` too.

**Cause.** That fix expanded the alias after it had applied the exclusions.

**Fix.** An alias or data stream contributes only the indices that the whole expression selects.

**Test.** `AliasApiIT.keepsTheAliasOnAnIndexThatARemovalExcludes`.
