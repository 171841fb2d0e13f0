# security-2: `create_doc` replaces another client's acknowledged document

**Found** by the independent security test. A key with only `create_doc` computed the next generated ids from three of its own, and created
them first. A get of the other client's acknowledged id then returned the key's document.

**Cause.** Request ids came from a `SplittableRandom`, whose output is invertible, and a primary does not look generated ids up.

**Fix.** The 63 random bits come from `SecureRandom`. Clients whose writes are merged share a prefix, but learn it only after all its items are stored.

**Cost.** One call of `SecureRandom` per shard request.

**Test.** `ShardWriterTest`.
