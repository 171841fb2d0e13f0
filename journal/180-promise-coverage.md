# The promises and what checks them

P1 to P7 were covered for gets, simple writes and counts, but most promises of the user docs had never been checked under
faults; clients with an exact model now check them.

## The list

It was made from sections 1 and 2 of the design, the README and the user docs, without reading the server. "Before" and
"now" mean a check on real processes during faults; most rows also had a test without faults.

| Source | Promise | Before | Now |
|---|---|---|---|
| Design | P1 to P6 | History checker, in every scenario | Same |
| Design | P7 for index, create, compare-and-set, partial update, delete and get | History checker | Same |
| Design | P7 for searches | Counts per bulk, and `match_all` on 12 documents | Also random queries, sorts and aggregations on thousands of overwritten documents |
| Design | Catch-up outruns ingest; a rack returns by replay | `RetentionIT`, `RackRestartIT` | Same |
| Guarantees, clients | 429 has no effect; 503 at most once; 409 is never rolled back | History checker | Same |
| API | Upserts, no-ops, external versions, routing, overwriting generated ids | No | Model |
| API | Items of a bulk on one id keep their order | No: they counted as concurrent | Model |
| API | Change feed and `_verify` | History checker | Same |
| API | Rollover loses nothing; searches see new indices | Manual rollover of a stream | Also aliases and policies |
| API | A policy deletes nothing before `min_age` | No | Rollover client, `LifecycleClockIT` |
| API | A deleted index stays deleted; no JSON object is refused | `MetadataChangeIT`, `OverloadIT` | Same |
| Search | All copies answer alike after failover, rebuild and file copy | Counts only, and only on nodes with every shard | Every copy, with conflicting dynamic types |
| Search | Shared and delegated index segments are right | No: bulks were too small | Volume client |
| Search | A scroll reads one snapshot; `_delete_by_query`; `_field_caps` has every acknowledged field; `refresh=wait_for` | No | Model |
| Backup | A snapshot has every earlier write; a restore gives 503 until complete, and can be resumed | Not under random faults | Model |
| Cluster | Draining, replica changes and disk replacement | One fault at a time | Also interrupted by random faults |
| Cluster | Old and empty disks; no quorum | `DiskReplacementIT`, `PartitionIT` | Same |
| Design | A 256 MB heap suffices | Manual runs | `ModelFaultIT` |
| Security | TLS, roles and keys | No | No; `SecuredClusterIT`, and the procedures in [181](181-model-check-findings.md) |
| Operations | Replacing a controller, forced promotion, salvage | No | No; each is tested alone |

The performance targets are measured elsewhere.

## How to check the new rows

Only the last option was built.

| Option | Verdict |
|---|---|
| Extend the history checker | An aggregation over many concurrently written documents has too many legal results. |
| Compare copies after the run | Cheap, and kept as the final step. Alone it misses a wrong segment that all copies share, and every transient error. |
| Sequential clients that own their documents | Chosen. Each response has one legal value. A write with an unknown outcome retires its group of about 100 documents, which later queries filter out. Clients share shards, so they still run concurrently inside the server. |

The model cannot see races between two writers of one document; the registers cover those.
