# security-4: A tenant's `_mget` ended the node

Found by the independent test of security: 100,000 ids on an index name of 15,000 letters.

**Cause.** The name was resolved and retained once per id.

**Fix.** It is resolved once per request, and each error in the response is charged.

**Test.** `RequestMemoryIT.refusesAMultiGetWhoseErrorsExceedTheBudget`.
