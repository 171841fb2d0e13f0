# failover-3: A cut-off node reported stale usage as exact

**Found by** the independent test of failovers. `_stats` of a named index showed 100 of 1,000 documents.

**Cause.** `Usage` trusted each copy's own belief that it is in sync, and the name of an index is resolved without the controllers.

**Fix.** A copy counts if it is in the in-sync set of confirmed metadata. Without a quorum it counts only if its whole in-sync set answers; otherwise the count is -1.

**Cost.** `_stats` confirms the metadata while it collects the copies, and so takes up to 3 s without a quorum. The sections `docs` and `indexing` are still sums over the copies that answered.

**Test.** `IsolatedNodeUsageIT.reportsNoStaleUsageOnACutOffNode`.
