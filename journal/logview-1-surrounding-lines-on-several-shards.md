# logview-1: surrounding lines were repeated, skipped and misordered

**Found by** the independent test of the log view in a browser. Line 1000 of a file on three shards had the neighbors 974, 998 and 971.

**Cause.** Ties went by `_doc`, which counts per shard, and whose two directions both break further ties by ascending shard.

**Fix.** Ties go by `log.line` or `log.offset` if the line has one, and then by index, sequence number and id, so each direction reverses the other.

**Cost.** Tied lines have their ids read. On 1.5 million lines without a time, the sort took 0.9 and 1.5 s, against 0.35 and 0.84 s.

**Test.** `StatusPageIT.ordersLinesAcrossShardsRolloversAndWithinAMillisecond`.
