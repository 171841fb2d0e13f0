# last-2: At the shard limit, an OTLP exporter lost and duplicated the records of healthy data streams

**Found by** the independent test of the last fixes. The OpenTelemetry SDK lost 2,745 of 6,000 records of an existing stream, and stored the rest twice, for 30 records of a stream that could not be created.

**Cause.** A limit of the cluster was a plain 429, so the whole export was held for 8 s and got 503, as in [lines-1](lines-1-blocked-stream-loses-other-records.md).

**Fix.** It is a deferral with the scope of the cluster. An export with another destination rejects those records at once, in `partial_success`. An export without one, and every bulk, is retried as before.

**Cost.** Those records are discarded, and the exporter logs their count. The SDK discarded them before too, after its last retry.

**Rejected.** No response keeps both kinds: OTLP can ask only for a retry of the whole export, and its records have no ids. Acknowledging the records would need a durable, replicated place for lines without an index,
which needs shards itself, and rules for access and expiry. That is a new feature. The same holds for the rest of [open-7](open-7-statuses-that-shippers-discard.md).

**Test.** `CapacityLimitIT.writeIsRetryableAtTheShardLimit`.
