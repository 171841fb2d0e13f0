# leads-7: The retry of a small bulk exhausted the primary's heap

Found by the independent test of earlier leads. A retried bulk of 4,001 items had stored one.

**Cause.** The primary read as many slots as the request had items, without a limit in bytes. They held the large documents of other requests.

**Fix.** It reads one batch at a time, and stops at the first that ends with another request.

**Test.** `RetryScenarioTest.retryReadsFewBatchesOfOtherRequests`.
