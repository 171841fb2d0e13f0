# route-1: In a mixed cluster, `ingest` resent a bulk to the wrong index

Found by the independent check of the fix of leads-17. A node of 0.2.0 stored a bulk after a rollover, its response was lost, and 100 lines became 150 documents.

**Cause.** That node gets a bulk without its pin, but the resend was pinned to the last known write index.

**Fix.** A bulk that was once sent without a pin stays without one.

**Remains.** As in 0.2.0, a rollover between those attempts duplicates the bulk. Such a node cannot be told where to write, and both
attempts to search the target for the ids failed (leads-17).

**Tests.** `LostResponseIT.ingestResendsAnUnpinnedBulkWithoutAPin`, and `ingestThroughAnOlderNodeStoresNoDuplicateAcrossARollover` as an expected failure.
