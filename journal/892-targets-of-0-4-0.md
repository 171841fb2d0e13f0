# The targets of 0.4.0

The targets for disk and for the catalog are met. **Every measured target for ingest CPU is missed,** as are most for tail latency. [Performance](../docs/performance.md) has the method, the commits and the ranges.
A figure is the median of three runs that alternated with release 0.3.0, on a 32-core AMD EPYC virtual machine that ran nothing else. † marks one run on a loaded machine.
The runs precede the removal of nice -10 from the I/O threads, which may change latencies on saturated cores.

## 1. CPU

| Target, times less than 0.3.0 | µs per document: 0.3.0; 0.4.0 | Verdict |
|---|---|---|
| `dense`: 2.5 | 18.1; 19.4, with overlapping ranges | **Missed** |
| Container logs: 3 | 34.3; 25.1 | **Missed:** 1.4 |
| `dense-bulk-100`: 2 | | Not measured |
| `dense-client-ids`: 1.8 | 39.4; 46.3 | **Missed,** and slower |
| `dashboards`: 2 | 91; 85 | **Missed:** 1.1 |
| `scattered-ids`: 1.5 | 83; 87, with overlapping ranges | **Missed** |
| `500-indices`: 2 | | Not measured |
| Mixed shapes, `dense-mixed`: 2 | 30.8; 27.9 | **Missed:** 1.1 |
| Bytes written: 2 | Reference corpus 442; 167 bytes. Container logs 338; 59. | Met |
| No published figure gets worse | `overwrite` 32; 51. Also client ids, rare tokens, trace ids and patterns of digits. | **Missed.** Entries [820](820-bulks-with-client-ids.md) and [830](830-search-cpu.md) trace these to the smaller formats. |

The targets assume warm JVMs. These runs had 45 to 70 s of warm-up, and include the compilers in both releases.

## 2. Disk

| Target, bytes per document and copy | 0.3.0; 0.4.0 | Verdict |
|---|---|---|
| Reference corpus: 70 | 216; 69.8, on other seeds than those of entry [810](810-index-bytes.md) | Met, by 0.1 in the worst run |
| Container logs: 25 | 167; 23.1 | Met |
| OpenSSH lines: 10 | | Not measured: the corpus was not available. |
| Text without templates, no target | 174; 85 † | |

## 3. Searches

| Target | CPU ms: reference corpus; container logs | Verdict |
|---|---|---|
| Half the geometric mean | 16.6 to 10.3; 17.5 to 13.6 | **Missed:** 1.6 and 1.3 |
| No more CPU and time than the better of ClickHouse and VictoriaLogs on each kind | | Not measured: neither peer ran beside this build. |
| Percentiles: 5 times less | 1,166 to 218; 365 to 212 | Met; **missed** on container logs |
| A substring: 3 | 353 to 28; 203 to 26 | Met |
| High-cardinality groups: 2 | 92 to 25; 475 to 328 | Met; **missed** on container logs, whose field is a number |
| Behind OpenSearch on under 15 of 64 kinds | 43 when [last measured](581-search-kinds-on-the-new-formats.md) | Not measured again |
| A get of a recent document is no slower | `get`: 149 to 152 µs, and 33,200 to 33,900 per second | Met within the ranges |
| An old get or a scattered hit under 0.3 ms | 22 to 43 µs ([706](706-verifying-by-columns.md)) and 54 µs ([636](636-gets-and-overwrites-on-columns.md)), without HTTP † | Met in the store. With HTTP and little warm-up, a get on the reference corpus takes 2.4 ms against 1.4. |
| Under 5 MB read for an absent trace id in a cold shard of 10 GB | 48 KB on a million documents in an [earlier format](523-index-size-and-cpu.md) | Not measured at that size |

## 4. Restarts

| Target | 0.3.0; 0.4.0 | Verdict |
|---|---|---|
| Search p99 of a rolling restart within 3 times steady | 26.7 s; 1.4 s, from 101 ms | **Missed** |
| The same of a disk replacement | 60 s; 423 ms, from 72 † | **Missed** |
| The same with added nodes | | Not measured |
| Bulk p99 of a rack's return within 2 times its absence | 468 ms; 274 ms. The ratios were 2.9, 1.8 and 2.9. | **Missed** in two runs |
| A moved copy of 10 GB is searchable in 6 times less time and CPU | 27 s and 40 s; 4.0 s and 6.4 s, with 2.5 GB † | Met at that size; not measured with 10 GB |
| Search p50 beside a mostly paused node within 2 times steady | 44 ms; 15 ms, from 17 † | Met |
| 2.3 times more searches on one shard | 93; 393 per second | Met |

## 5. Tenants

| Target | 0.4.0 | Verdict |
|---|---|---|
| A small tenant's p99 within 3 times its own plus 20 ms: searches beside ten heavy ones | 108 ms, against 6,099 in 0.3.0; commit 9df2cd5a | **Missed** |
| Its bulks beside 160 writers | 99, 188 and 111 ms, for limits of 194, 80 and 71 | **Missed** in two runs |
| Its bulks beside wide searches, at 20,000 streams | 11 and 19 ms, from 8.8 | Met. Its searches missed once: 54 ms, for a limit of 52. |
| `logs-*` within 2 times its ten matching streams, at 20,000 | 7.1 ms against 5.6 | Met. The first search after a rollover takes 2.4 times. |
| 500 rollovers and 500 creations per second at 20,000 | 587 and 986 | Met |
| 60,000 indices of 5,500 fields in 1 GB of heap | At most 733 MB † | Met |
| An idle node with 5,000 copies at 2% of a core | 2.0, 2.2 and 2.0% with 4,773 | **Just missed** |

## 6. Archive

**The targets are for 100M documents, which were not measured.** These are 20M †. Three runs on the unloaded machine were given 7 minutes each, which ended them before the cold searches had a result.

| Target | At 20M | Verdict at that size |
|---|---|---|
| One copy plus at most 10% in the store | 97% of one copy | Met |
| Local bytes under 1% | 0 | Met |
| Empty cache: under 1 s | A trace id 994 ms, the newest 500 620 ms, a histogram 260 ms | Met in the median; one of three trace ids took 1,392 ms. |
| At most 6 requests in sequence | 10, 8 and 7 | **Missed** |
| Under 1% of the bytes | 0.3 to 0.5% | Met |
| From the cache, within 1.3 times the CPU | 0.7 to 1.23 times on five kinds, and 1.32 on a wildcard scan | **Just missed** on that scan |
| A scan at half the throughput of plain reads | 180 and 149 MB/s, against 272 | Met |

## 7. Scale

One run each on virtual machines of four cores; [scaling](../docs/scaling.md) has the method. These are of the release, without nice -10, unless stated.

| Target | 0.4.0 | Verdict |
|---|---|---|
| 10M documents/s on 100 machines through a rack's power loss | 9.95M, and no failed document | Met |
| With a bulk p99 under 500 ms | 864 ms | **Missed** |
| The mixed traffic on 20 machines | 121M of 195M documents; a bulk p50 of 6.6 s | **Missed** |
| A rack restart on 1,000 nodes with 60,000 shards, with the leader under one core | 0.8 cores, and 1.7 for 5 s; commit 96655e6d | Met on average |

| The mixed traffic on 400 nodes | 0.3.0; 0.4.0 | Verdict |
|---|---|---|
| Half the cores | 173; 165 | **Missed** |
| Bulk p99 of 250 ms with generated ids; 500 ms with client ids | 1,059; 954 ms. 86; 92 s. | **Missed** |
| Search p50 of 40 ms and p99 of 400 ms | 593 and 6,689; 793 and 5,561 | **Missed** |
| In sync 5 s after the last node listens | 7; 35 s | **Missed** |
| No healthy copy removed | 352; 699 | **Missed** |
| Overload mode only in a real overload | 1,280 starts; none | Met |
| New JVMs within twice the warm latencies | | Not measured: no run lasted until the JVMs were warm. |
| The same targets on 40 nodes | | Not measured with this build; missed in [760](760-column-engine-on-400-nodes.md). |
