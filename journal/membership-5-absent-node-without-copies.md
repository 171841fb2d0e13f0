# membership-5: The status showed no copies on an absent node

**Found by** a review of leads-16. In a green cluster, nothing showed that an absent node still held assignments, and with them history.

**Cause.** `seqstore status` and the status page counted the copies that had reported.

**Fix.** They count assignments.

**Not changed.** `_cat/shards` has no row for an absent copy that an extra one stands in for. As in Elasticsearch, scripts take an `UNASSIGNED` row for a missing copy.

**Test.** `StatusPageIT.namesTheAbsentNodeAndExplainsEachUnhealthyShardOnAPhone`.
