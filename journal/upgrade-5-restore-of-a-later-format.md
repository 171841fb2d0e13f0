# upgrade-5: A restore in a mixed cluster took an intact snapshot for corrupt

The independent test of upgrades found it. A snapshot of level 3 got 500 beside a node of 0.3.0, and left an unfinished index.

**Cause.** A node with a copy of the shard reads the files, and its release did not know their format.

**Fix.** If a node of an earlier release fails that task with 500, the coordinator runs it. A restore uses the ordinary write path, so it needs no local copy. Real damage is reported by that second attempt.

**Rejected.** Refusing the restore: a description does not record the formats of its files, and a complete restore serves the user better. Always restoring on the coordinator, which is slower for snapshots that all nodes can read.

**Cost.** The coordinator restores such shards two at a time. If it stops and a node of 0.4.0 resumes, the request must be sent again.

**Test.** `LaterFormatRestoreIT`. Its case of level 4 also passes without the fix, since 0.4.0 reads a batch with parity.
