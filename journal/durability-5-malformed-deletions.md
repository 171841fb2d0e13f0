# durability-5: Three malformed deletions were executed

Found by the independent test of durability. OpenSearch refuses each.

**Cause.** `max_docs` in the URL replaced another value in the body. `max_docs=-1` equalled the internal value for "no limit". `DELETE //items` lost its empty segment.

**Fix.** Each gets 400. Other methods still accept a leading `//`, which a base URL with a trailing slash produces.

**Test.** `DeletionScopeIT.refusesMalformedDeletions`.
