# numeric-4: Collecting the fields of release 0.1.0 exhausted the heap

A test of a lead found it. With 256 MB, the upgrade ended a node whose index had 170 shards with 1,000 long names each, or 32 shards with 32,000 short ones, all different.

**Cause.** One node asked all shards for their fields at once and kept every response, although the index keeps only 2 MiB of paths. Each shard also cached its list until it closed.

**Fix.** Four shards are asked at a time, and each response is merged under the bound of the index. The cache is a soft reference.
Rejected: removing the cache, because a shard that parses its history for longer than the timeout would never answer.

**Cost.** Shards that have lost their search index parse their histories four at a time.

**Not shown.** The responses to the scans of an ordinary decision have no budget either; the field limit, the scan permits and the timeout of 1 s bound them.
One node with 256 MB survived up to 200 shards with 32,000 different names each, and 256 shards with long names, with at most five full collections. Several nodes were not tested.

**Test.** `FieldTypeUpgradeIT.upgradesAnIndexWhoseShardsRecordedMoreFieldsThanTheHeapHolds`.
