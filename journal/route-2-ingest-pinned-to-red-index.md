# route-2: `ingest` stayed pinned to a red index after a rollover

Found by the independent check of the fix of leads-17. The write index had no primary, the operator rolled over, and the command exited 1.

**Cause.** The first attempt waited for a primary and timed out, which counts as an unknown outcome in that index.

**Fix.** A first attempt gets 429 at once while a shard of its index is red, so the next one follows a rollover.

**Cost.** One red shard delays the whole bulk. A bulk that was in flight when the shard failed still needs that index, or it could be stored twice.

**Test.** `LostResponseIT.ingestLeavesAnUnavailableWriteIndexAtARollover`.
