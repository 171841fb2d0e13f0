# leads-18: A search through an alias returned nothing while its indices were replaced

Found by the independent test of earlier leads. Queued searches had status 200 and no hit.

**Cause.** The third attempt was returned although its index had been deleted.

**Fix.** The last attempt resolves its expression again, and gets 503 if that names an index that it did not read. Failing on any deletion would refuse pattern searches while a policy deletes old indices.

**Test.** `InterruptedSearchIT.aliasIsNeverEmptyWhileItsIndicesAreReplaced`.
