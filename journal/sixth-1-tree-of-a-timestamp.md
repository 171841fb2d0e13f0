# sixth-1: an update of a document with a large array at `@timestamp` ended the node

**Found by** the independent test of [estimates-1](estimates-1-estimated-timestamp-changes.md), whose fix caused it. No release had it.

**Cause.** To tell whether an update changes the timestamp, each shard thread built two JSON trees outside any budget. Six documents of 8 MB exhausted a heap of 1 GB.

**Fix.** The tokens of an object or array are hashed as they are read. The node survives; that bulk took 9.4 s on a busy machine, against 3.0 s with the array in another field.

**Test.** `SourceTimestampsTest#retainsNoTreeOfALargeValue` failed without the fix.
