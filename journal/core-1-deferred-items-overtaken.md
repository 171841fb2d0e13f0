# core-1: A timed-out part of a bulk overwrote a later item

Found by the independent test of the core, after a partition.

**Cause.** A primary defers the items that follow 8 MiB of updated sources, and the coordinator resends them. The later groups of a bulk are held back if a shard request gets no answer, but only the first request was checked. After the resent part timed out, the next group was sent and acknowledged, and the resent part could still arrive.

**Fix.** The response of a group carries the failure of its resent part. Stopping at every item with status 503 would be too strict: a primary that reports an unknown outcome has nothing in flight.

**Test.** `BulkWriteTest`. A first test with slow disks depended on timing, and passed without reaching the case.
