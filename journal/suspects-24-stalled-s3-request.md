# suspects-24: One stalled S3 request failed a running snapshot

Found by the test of earlier leads. One renewal of the lock got no response, and a listing marked the snapshot as failed.

**Cause.** The client waited 30 s for a response, and the lock expires after 20 s. The verification of a repository, which also watches each running task, has a limit of 30 s, so one stalled read could fail it too.

**Fix.** `HedgingHttpClient` sends a renewal, or a read without a range, again after 2, 6 and 14 s, and takes the first outcome. Other writes are not hedged, because a late duplicate could recreate a deleted object. They have no such deadline.

**Rejected.** A timeout of 2 s per attempt: every request to a slower server would fail, or with growing timeouts take twice as long.

| Amazon's guidance or behavior | Here |
|---|---|
| Repeat a small request after 2 s and again after 4 s more, on a new connection | The hedging |
| Retry `InternalError`, and back off after `SlowDown` | The SDK does, also for `RequestTimeout`. Its budget of retries was shared by all buckets, and is now off. |
| Overlapping writes get 409 | `OperationAborted` is now retried, as `ConditionalRequestConflict` was |
| A completed multipart upload can be unknown to a repeated completion | `NoSuchUpload` now counts as success if the object has its size |
| A support article advises 10 retries | Not taken, because a store that is down would be reported much later. `AWS_MAX_ATTEMPTS` sets it. |

The first two rows and the last were checked against Amazon's pages on performance and errors. Nothing was run against AWS.

**Cost.** A thread switch per hedged request, and up to four times as many of them to a store that takes over 2 s.

**Test.** `S3ClientFaultTest`, with the real client.
