# failover-5: generated ids got 429 below the rate limit

**Found by** the independent test of failovers.

**Symptom.** Evenly paced bulks at 44% of `index.write.rate_limit` got 429, 21 of 150, on six shards.

**Cause.** Generated ids stay on one shard for a [turn](541-turns-of-generated-ids.md), and each shard has an [equal part](687-write-rate-limit.md) of the limit. A refusal ended the request, although the other shards had room.

**Fix.** A request that fits any shard moves when a primary refuses it for its rate, and asks each shard at most once. The refusal says that nothing was applied, so the new request id is safe.
Other refusals do not move, since more attempts would add to an overload.

**Rejected.** Shorter turns on a limited index: coordinators do not know each other's rates, so they would still meet on one shard.

**Cost.** Above the limit, each coordinator sends about one more request per shard and second, after which all shards are in its backoff.

**Test.** `WriteLimitIT#generatedIdsUseThePartOfEveryShard` failed without the fix.
