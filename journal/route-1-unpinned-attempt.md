# route-1: In a mixed cluster, `ingest` resent a bulk to the wrong index

Found by the independent check of the fix of leads-17. A node of 0.2.0 stored a bulk after a rollover, its response was lost, and 100 lines became 150 documents.

**Cause.** That node gets a bulk without its pin, but the resend was pinned to the last known write index.

**Fix.** A bulk that was once sent without a pin stays without one.

**Remains.** As in 0.2.0, a rollover between those attempts duplicates the bulk. Both attempts to search the target for the ids failed (leads-17).

**Wrong guess.** Such a node can be told where to write: 0.2.0 answers a `create` in a named old backing index with 201 or 409. That would be a partial fix, and was not built.
The bulk that creates a stream has no index to name, and a write that names the index of an alias bypasses the check that it still has the alias.

**Final fix.** No node of 0.2.0 joins a cluster of 0.4.0, so `ingest` and the function in the manual always pin. The unpinned resend and its three tests are deleted.

**Test.** `LostResponseIT.ingestStoresNoDuplicateAcrossARollover`.
