# At the shard limit, shippers discarded the lines for a new index

**Cause.** The controller refuses a transaction above the limit of shards, metadata bytes or entries with status 400, and a write that had to create its index passed that on.

**Fix.** Such a write gets 429, which is true, since nothing was applied. `CapacityLimit` defines the limits for the controller, for `capacity_warnings` in `_cluster/health` from 80% on, and for a metric with an alert.

**Rejected.** Status 429 from the controller: an explicit creation gets 400 in Elasticsearch, and a leader of 0.3.0 would still answer 400. Yellow health: it would fail every `wait_for_status=green`
of a cluster whose copies are all in sync. A retryable status for a document or request above its size limit: it would block the shipper's queue behind one line.

**Test.** `CapacityLimitIT`. The limit of 50,000 aliases and data streams shares its error type with the other two, and is not reached by a test of writes.
