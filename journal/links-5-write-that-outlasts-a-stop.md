# A write that outlasted a stop was logged as an internal error

A lead of the [checks of the first fixes](902-checks-of-the-first-fixes.md): a node that stopped during a partition logged a `RejectedExecutionException` from `WriteEndpoints`.

**Cause.** From reading: a stopping node drains its connections for 10 s, stops the HTTP threads, and then fails the pending writes. Their responses were submitted to those threads, and the refusal counted as status 500.
The clients' connections were already closed.

**Fix.** That refusal is a 503, which is not logged. It is mapped only in the HTTP response, because a coordinator takes some 503s as proof that a request had no effect.

**Test.** `HttpServerTest#requestWhoseExecutorHasStoppedIsNoInternalError`.

The other lead, a waiting health request that gets 503 instead of 408, is no bug. From reading, either it arrived without a quorum, or its node could not confirm its stored credential
[after the wait](resend-3-waiting-health-outlives-its-key.md). A 408 has the cluster's state in its body, which a revoked key must not get.
