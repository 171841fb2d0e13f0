# page-3: The status page's lag and write rates were untrue

Found by the independent test of the pages. The metric's part was recorded as known-62.

**Cause.** The lag was a difference of sequence numbers, which includes the 131,072 voids of a promotion, and an absent copy's lag was shown on its primary's node. Only primaries counted writes. The list of problems ended after 50 shards.

**Fix.** A copy reports the slots that it has voided above its retention floor, in an optional field, and the page and the metric subtract them. An absent copy's lag is in its own node's row. A node's rate includes its replicas. Further unhealthy shards are grouped by reason. The advice names absent nodes only if there are any.

**Remains.** The voids are known only in memory, so those from before a primary's own restart count until the absent copy returns.

**Test.** `StatusPageIT.showsTheLagOfTheAbsentNodeTheWritesOfReplicasAndEveryUnhealthyShard`.
