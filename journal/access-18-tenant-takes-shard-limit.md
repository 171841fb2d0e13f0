# access-18: One index took the shard limit of the cluster

Found by the independent test of access. After one tenant's index of 4,999 shards, no other could create or roll over a data stream.

**Cause.** The limit had no shares.

| Option | Outcome |
|---|---|
| A maximum for one index | Rejected: several indices take the rest. |
| Record each index's creator | Rejected: existing indices and the rollovers of a policy have none. |
| At most as much as stays free, as for scrolls | Rejected: a cluster with one shipper would lose half of its limit. |
| The indices that the caller's roles may create hold at most 16 times what stays free | Chosen (`ShardShare`). It stores nothing, and scans the indices only in the last 6% of the limit. |

Creations commit concurrently, so ten could each pass the check. From feature level 4, the transaction ends with a condition on the cluster's count of copies, and is planned again if that fails.
Added replicas count too.

**Cost.** A shipper whose role covers all indices, but not `*`, reaches the limit at 94%. The warning starts at 80%.

**Remains.** The limits on the bytes of the metadata and on the count of aliases have no shares. A policy's rollover and `auto_expand_replicas` act without a caller, and are counted only at the tenant's next creation.

**Tests.** `TenantShardsIT`; `ShardShareTest`.
