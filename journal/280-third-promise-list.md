# The third promise list

The document promises were covered, but no recorded client changed the catalog and random faults hit one data node at a time; closing
those gaps found the bugs in [281](281-third-promise-check.md).

## The list

It was made from sections 1 and 2 of the design and the user docs, before reading [180](180-promise-coverage.md) and without reading the
server. "Checked" means on real processes during faults.

| Source | Promise | Before | Now |
|---|---|---|---|
| Design | P1 to P7 for documents, searches and the change feed; the meaning of 409, 429 and 503 | Checked | Same |
| Design | P3 and P7 for a get without `preference`, the usual kind | No: every recorded get was pinned | Every scenario |
| Design | P1 when the same disk fault hits every node | Only power loss | `SoakIT`: also full disks, failed fsyncs and crashes at one stage |
| Design | P1 and P7 after a crash during start-up, a reboot or a connection reset | Start-up on one node; no resets | `SoakIT`, overlapping, on controllers too |
| Guarantees | 429 has no effect, also when `timeout` expires during a retry | No: the client gave up first | Bulks with 1 to 1,024 ms |
| API | A tombstone rejects older external versions for `index.gc_deletes` | No: the model avoided tombstones | Tombstone client |
| API | `_shards.successful` is at least `index.min_in_sync_copies`; documents larger than a block | No | Tombstone client |
| API | An acknowledged mapping applies to later writes | No | Mapping client |
| API | An alias moves atomically; a pattern omits no index; a deleted index is gone on every node | One isolated node | Catalog client, `MetadataChangeIT` |
| API, search, backup | Item order, updates, rollover, lifecycle, scrolls, `_field_caps`, snapshots | Checked | Also under the wider faults |
| Cluster | `safe_to_stop`; `move` and `move_primary`; SIGTERM on all nodes | Without faults | `SoakIT` |
| Cluster | Adding and removing voters; removing a node that returns; truncated and deleted files | Without faults | Runs outside the repository, see [281](281-third-promise-check.md) |
| Security | TLS, roles and keys | `SecuredClusterIT` only | Same |

The new faults are in a class of their own, so the seeds of `CombinedFaultIT` and `ModelFaultIT` still draw the same faults. `SoakIT`
takes minutes per seed, so only the long suite runs it.

## Are the documented limits excused?

| Limit | Verdict |
|---|---|
| A very recent disk image | Yes: section 3 of the design names it, and the bounded wait |
| P1 counts in-sync copies; promises per document or shard | Yes: the wording of P1 and P7 |
| A corrupt last copy; a nearly full disk; a new copy takes files | Yes: section 3 prescribes each |
| A clock jump ends a retention window | Yes: section 2 |
| Two lost controller disks roll the metadata back | No. Fixed, see [220](220-lost-controller-majority.md) |
| A pattern omits an index; a get uses a stale alias | No. Fixed, see [200](200-stale-names.md) |
| A forced promotion keeps a write together with its retry | No. Fixed, see [211](211-history-conflicts-and-forced-promotion.md) |
| Loss of all controller disks | P1 holds. In a trial the nodes answered 503 after a restart, and `seqstore salvage` exported both documents, one of them from the WAL |
| A cut-off group writes through a stale alias | Yes: section 3 requires it to keep serving, and the response names the index |
| A controller rollback that no reachable node witnessed | Not named, but no node can observe it, as with the recent disk image |
