# leads-11: `_mget` waited 10 s per 256 ids of a red shard

Found by the independent test of earlier leads.

**Cause.** Each window of lookups had its own retry period.

**Fix.** Once a shard has used up its retries, the request's other lookups for it get the same error at once.

**Test.** `UnavailableShardIT`.
