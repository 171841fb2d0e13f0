# known-45: `seqstore bench` exited without a report after a connection reset

Seen once, in a benchmark with power losses.

**Cause.** The requests before and after the measurement tried another node only if a connection was refused. A pooled connection
to a restarted machine is reset instead.

**Fix.** They are repeated for up to a minute after a broken connection or status 503. The first request is not, so a wrong URL
fails at once. Measured requests are unchanged.

**Test.** `BenchClusterTest.repeatsAnAdministrativeRequestAfterANodeFails`. The power losses were not repeated.
