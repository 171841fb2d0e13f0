# known-18: Any item of a bulk to several shards can decide a dynamic type

It was a documented limit, and stays open. `FieldTypesIT.takesTheTypeFromTheFirstItemOfABulkToSeveralShards` shows it as an expected failure.

No rule on the stored data can fix it. A bulk becomes one request per shard, and an operation records only that request's id and time. Two bulks that interleave
the same items of two shards differently leave identical histories, and one shard would give them different types. A fix needs each item's position in the log format, and a
decision that waits for bulks in flight, which a stalled coordinator would block. Ordering by shard number was rejected: it is repeatable, but no closer to one shard.

Queries still find every value, through variants. Sorts, aggregations and the coercion of fractions depend on the type.
