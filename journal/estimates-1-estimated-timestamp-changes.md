# estimates-1: An update or a restore changes an estimated timestamp (open)

**Found by** the author of [open-12](open-12-timestamps-without-a-single-reading.md). It needs a client's id, and a `@timestamp` without a single reading, which is marked in `_ignored`.

**Cause.** The estimate uses the time of the operation's request id. An update or a restore is a new request, and nothing stored has the first time.

**Why it is open.** Every copy and rebuild must derive the same value from the operation alone, and these options were ruled out by reading:

| Option | Why not |
|---|---|
| Follow `previousSeqNo` | Compaction removes that operation, and a restored one has none. |
| Reuse the first request id or its time | The retry guard takes it for forgotten, and one bulk has one id for all its updates. |
| Write the estimate into the source | It changes the user's document. |

It needs an optional first write time per operation: a new version of the batch format, with its sealing, deltas, compaction and salvage, and a field in write items and in the response to a get. That was not attempted.

**Test.** `KnownSearchBugsIT.keepsAnEstimatedTimestampThroughAnUpdate`, which expects the failure.
