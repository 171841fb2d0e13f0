# Journal

One file per design decision, with its options, numbers and wrong guesses. Current figures are in [docs](../docs/performance.md).

| Entry | Outcome |
|---|---|
| [000 Baseline](000-baseline.md) | The first commit that does the main job from start to finish costs 115 µs of CPU per acknowledged, searchable, three-copy document. |
| [001 One batch encoding for wire, log and segments](001-batch-encoding.md) | Sources are compressed once on the coordinating node in 32 KiB zstd blocks, and per-operation metadata is stored as residuals from a line, so a batch of generated ids has no metadata per document. |
| [002 Load generator and comparison method](002-load-generator.md) | Each document is a pure function of a seed and its number, so answers are checked without storing what was sent, and CPU time is read only when all copies have finished indexing. |
| [010 Structure of the replication core](010-replication-core.md) | One range message serves live writes, resync, catch-up and gap repair, and a node that missed 1,467,000 operations was in sync 1.0 s after it joined. |
| [011 Gap tracker](011-gap-tracker.md) | A sorted array of ranges stays: it costs 0.02 ns per operation for bulks, 15 ns for single writes behind one gap, and 264 ns in the worst case. |
| [012 Read barrier or leases](012-read-barrier-or-leases.md) | The barrier stays, although leases serve 1.8 times as many gets: leases make safety depend on clocks and add their whole duration to every write stall. |
| [013 Deterministic simulator, and the bugs found](013-simulator.md) | The simulator found nine bugs, three of which could have lost an acknowledged write, and catches all 28 mutations in its test. |
| [020 Write-ahead log: one per node, recycled files, no pacing](020-write-ahead-log.md) | One log per node costs half the CPU of a log per shard, recycling its files cuts commit latency 2.7x, and fsync pacing stays off by default. |
| [021 Compression level and block size](021-compression.md) | Blocks of 32 KiB at zstd level 1 halve the cost of a get for 5% more bytes than blocks of 64 KiB. |
| [022 Id index and gets](022-id-index.md) | Hash-ordered, memory-mapped runs answer a lookup in 0.2 to 4 µs, and storage costs 0.6 µs per document and copy with generated ids, or 1 to 2.2 µs with client ids. |
| [023 Security: the JDK's TLS and one directory per node](023-security.md) | TLS and authentication add about 1 µs of CPU per document, which is within the noise of the measurement, and 1 to 3 ms to the median bulk. |
| [024 Snapshots copy operations, and a restore replays documents](024-snapshots.md) | A snapshot appends each shard's new batches to the repository, and a restore uses the ordinary write path, so neither adds a state to the replication protocol. |
| [030 Raft over the node transport](030-raft-over-the-node-transport.md) | Ratis runs on our own transport through its RPC plug-in interface, which gave immediate elections after a crash and a place to keep old disks from voting. |
| [031 Controllers with empty or old disks](031-controllers-with-old-disks.md) | A restarted controller asks all the others what it may have forgotten, unless a record in a memory file system proves that its directory is current. |
| [032 Allocation inside the state machine, balancing outside it](032-allocation.md) | Promotion and placement run in the replicated state machine, so a rack failure is one log entry, while balancing is planned on the leader from data that is not replicated. |
| [033 Four hundred nodes](033-four-hundred-nodes.md) | 400 nodes took 1.5M documents/s through a rack's power loss without losing a write, but the rack needs 26–31 s instead of 15 s to be in sync, because its new JVMs are short of CPU. |
| [040 Threads for shards](040-shard-threads.md) | Shards and their connections run on one thread per four cores, which by itself served 64% more gets and used 27% less CPU per PUT than one thread per core. |
| [041 Routing generated ids](041-batch-routing.md) | A bulk of generated ids goes to one shard, preferably a local primary, which takes 35% less CPU for replication and storage than scattering it over all shards. |
| [042 Overload](042-overload.md) | A node replicates at most 4 MiB per shard thread and queues the rest before it takes sequence numbers, which cut removals of healthy copies at 5x overload from 12 to 14 per run to none. |
| [043 Write stalls and catch-up](043-stalls-and-catch-up.md) | Stalls met their targets except for one kill of the controller leader (539 ms against 500), a slow disk stalls writes for 4 to 5 s, and 1.4M missed operations were usually replayed in under 2 s. |
| [050 Search index design](050-index-design.md) | Segments written directly from a sorted batch cost 5.1 to 6.1 µs and 104 bytes per document, against 31 to 34 µs and 146 bytes with Lucene's `IndexWriter`, and give the same hits and scores. |
| [051 The indexing hot path, change by change](051-index-hot-path.md) | Cache misses, not instructions, limit segment building: overlapping them gained 17%, packing hexadecimal terms saved 16% of the bytes, and five other ideas gained nothing. |
| [052 Index once, share the segments](052-segment-sharing.md) | Replicas import the primary's segments and merges, which takes indexing on three copies from 14-18 to 6-7 µs per document and the whole server from 25-31 to 16-20. |
| [053 Bounding the indexing backlog](053-indexing-backlog.md) | The backlog is bounded in estimated seconds, not operations, because a bound in operations let saturated nodes fall tens of seconds behind on large documents. |
| [060 Keeping searches recent when a copy misses a refresh](060-search-recency.md) | A refresh invalidates every copy's read barrier, and waits out the barrier's maximum age of 1 s if a copy does not confirm. |
| [061 What the comparison with OpenSearch found](061-comparison-with-opensearch.md) | Random requests exposed ten faults or deviations in seqstore, all fixed, and several faults in OpenSearch 3.5 that the generator now avoids. |
| [062 Search speed: batches, block bounds and segment statistics](062-search-speed.md) | Histograms and terms aggregations became 2 to 24 times cheaper; the latency comparison on a large index ran on an overloaded machine and does not settle p99. |
| [070 Parsing and answering a bulk request](070-bulk-parsing.md) | A byte-level validator, action lines matched by comparison and response templates bring the HTTP layer to 0.8 to 1.1 µs per document, socket calls included, against a goal of 1 µs. |
| [071 Rolling over without stalling ingest](071-rollover.md) | A rollover creates the new index in one transaction and switches to it in a second, once its shards accept writes; writes during a rollover were no slower than usual. |
| [072 Threads for HTTP](072-http-threads.md) | One HTTP I/O thread per four cores served 17 to 36% more gets than one per core on an overloaded machine; [271](271-get-variance.md) later chose one per two cores. |
| [078 Mapping updates and dynamic fields](078-mapping-updates.md) | `PUT _mapping` reads the shards' dynamic fields and refuses to change their type, and data streams map `@timestamp` as a date. |
| [080 A history checker without a search over orders](080-history-checker.md) | The checker uses sequence numbers as a witness of the write order, which makes linearizability one pass over a document's requests and needs nothing but REST responses. |
| [081 Injecting faults without root and without the server's help](081-fault-injection.md) | Partitions come from per-node hosts files with a TCP proxy, and disk faults from a Java agent on the JDK's file channel, so the default test command needs no privileges and the server cannot overlook a call site. |
| [082 What the fault suite found](082-fault-suite-findings.md) | No run lost an acknowledged write or returned wrong data; the suite found five bugs in error handling and repair, and two policies that cost availability or needless file copies. |
| [090 Review of the code that the simulator does not run](090-code-review.md) | A model that wrote none of the code read the main sources and reproduced 13 defects, now fixed; three lost data and two ended the process, and a second review reproduced and fixed 11 more. |
| [100 Measuring the first release](100-measuring-the-first-release.md) | Every cost target is met with margin; bulk p99 during catch-up misses its target, and gets meet theirs only narrowly. |
| [110 Review of the replication module](110-replication-review.md) | A model that wrote none of the code read `replication` and `controller.state` against the protocol design and found six defects, now fixed; one could lose acknowledged writes and four gave wrong answers. |
| [111 Reaching more states in the simulator](111-simulator-reach.md) | Wider inputs and checks found five more bugs, whereas better fault timing gained little per CPU second on most mutations. |
| [120 Telling a torn last WAL frame from a corrupt one](120-torn-or-corrupt.md) | Stamps at both ends of each 512-byte sector prove an incomplete write, so recovery no longer takes a damaged last frame for a torn one; they cost 3.1% of the log's bytes and no fsync. |
| [121 Recovering failed copies, and salvaging a corrupt last copy](121-failed-and-corrupt-copies.md) | A node restarts itself within its process once a failed disk works again, and `seqstore salvage` exports everything outside the damaged block of a last copy. |
| [122 CPU of storage and compression](122-storage-cpu.md) | Gathered segment writes, copying id entries undecoded and rarer compaction of hot shards cut `overwrite` by 9% in CPU; `not-indexed` takes 4.7 to 5.0 µs per document, under its target of 6 but above a goal of 4.5. |
| [130 The CPU cost of a restart](130-restart-cost.md) | A returning one-core node spent most of its CPU time on class loading, compilation and page faults; an ahead-of-time cache removes much of that, while higher compiler thresholds helped catch-up but halved early request throughput and were reverted. |
| [131 Four hundred nodes, on one build](131-four-hundred-nodes-again.md) | With the changes of entry 130, a rack was in sync 7 s after its last node listened, instead of 26–31 s; bulk p99 missed its target in the second minute of new JVMs. |
| [140 Telling a slow disk from load](140-slow-copies.md) | A copy is now judged by its fsync times relative to a peer's, which cut the stall on a slow disk from about 4 s to under 2 s; the first version removed healthy copies on a saturated disk and needed three corrections. |
| [141 Where the time of a failover goes](141-failover-trace.md) | The largest untraced part of a kill was the kernel freeing the dead process's heap before it closed the sockets, which huge pages cut from about 200 ms to 40 ms; with three smaller waits removed, killing the controller leader stalled writes for 279, 367 and 865 ms, the last in a run that was slow before the kill. |
| [150 The same dynamic fields on every copy](150-dynamic-fields.md) | Compaction records a shard's dynamic fields with their sequence numbers, and the field limit is part of the mapping version, so a rebuilt index equals the original. |
| [151 Sharing with large documents and on a hot shard](151-hot-shards-and-large-documents.md) | Replicas no longer repeat the primary's work, which takes 10 KB documents from 720-800 to 480-610 µs, and idle replicas build parts of a hot shard, which raises it from 186,000-257,000 to 302,000-344,000 documents/s. |
| [152 Pacing writes for recent searches](152-backlog-pacing.md) | An integral term holds the indexing backlog near 0.7 s at peak rate; a lower limit with a slow release also shortened the waits, but cost up to 43% of the throughput. |
| [153 Four more attempts on the indexing hot path](153-index-hot-path-again.md) | None of four changes made segment building faster, so none was kept. |
| [160 Review of the query and fetch code](160-search-review.md) | Three kinds of search could crash a 256 MB node, a scroll could skip a page, and about twenty edge cases were ignored or answered differently; these are fixed. |
| [161 Search latency on equal indices](161-search-latency.md) | The five largest gaps to OpenSearch shrank 3.7 to 74 times, numeric filters take half the CPU and index patterns save 1.6 ms, but the six reference searches did not get measurably faster. |
| [170 Review of the transport, HTTP and gets](170-transport-and-http-review.md) | The review found an unprotected frame header, get responses outside the memory budget, and tombstones that expired too early. |
| [171 Get throughput](171-get-throughput.md) | Polling at high rates, a smaller cache entry and a cheaper load generator were kept; a one-round-trip barrier gained 8 to 12% and was reverted, because the design has the primary confirm its term. |
| [180 The promises and what checks them](180-promise-coverage.md) | P1 to P7 were covered for gets, simple writes and counts, but most promises of the user docs had never been checked under faults; clients with an exact model now check them. |
| [181 What the second promise check found](181-model-check-findings.md) | It found one loss of data, three wrong answers, a command that hid a failure and an unbounded shutdown, all now fixed, and no violation of P1 to P6. |
| [190 Review of indexing and search](190-review-of-indexing-and-search.md) | A model that wrote none of the code read the changes to search, indexing, REST and the CLI since a8ff2c1, and reproduced and fixed two wrong answers and one disk leak. |
| [200 Patterns and aliases on a node with stale metadata](200-stale-names.md) | Reads of a pattern or alias now need a controller quorum, and writes to an alias check for newer metadata in the background. |
| [201 Deleting an index whose copies are cut off](201-deletion-fence.md) | A deletion now needs one in-sync copy of each shard to confirm it, because copies that were cut off acknowledged writes to an index that had been deleted and created again. |
| [210 A disk image of an earlier run](210-image-of-an-earlier-run.md) | Six million new simulator seeds found one loss of data, three times: an old disk image passed the comparison of log positions; each disk now records its incarnation. |
| [211 History conflicts and forced promotion](211-history-conflicts-and-forced-promotion.md) | Copies now compare a hash of their whole history at each reconciliation, and a forced promotion no longer keeps a duplicate, needs a restart or empties a shard unasked. |
| [220 Losing most controller disks](220-lost-controller-majority.md) | The controllers now continue from a minority's log only if every data node proves that it saw nothing later, or an operator accepts the loss; before, they continued silently and served a stale copy. |
| [221 Killing the controller leader](221-controller-leader-failover.md) | A new leader spent a third or more of a failover linking Ratis's leader code; running that code once in advance cut the median time from kill to committed absence from 232 to 172 ms, while the longest stall improved by less than its spread. |
| [222 A full disk erased the controllers](222-full-controller-disk.md) | Ratis emptied its term file when a write failed, and the next start discarded the whole directory as corrupt; a hard link now keeps the last valid file, and a directory is discarded only if its disk accepts writes. |
| [230 Telling overload from a fault](230-overload-or-fault.md) | Nodes now recognize overload from indexing backlog and CPU starvation, and judge slow copies leniently while it lasts, which cut removals and resignations on 16 starved nodes from 12 and 106 per run to none. |
| [231 Failed writes on a saturated disk](231-admission-deadline.md) | The wait for the in-flight limit had no deadline, so queued writes timed out with an unknown outcome; they now get 429 after at most 5 s. |
| [232 Slow and broken links between data nodes](232-impaired-links.md) | Nodes ping lagging peers on the control connection; a replica behind a slow link now leaves the in-sync set, and a node with broken links gets no new copies. |
| [233 Four hundred nodes, with overload detection](233-four-hundred-nodes-third-time.md) | At 8.2M documents/s no healthy copy was removed, against about 200 before; one of three rack power losses stalled a bulk for 3.7 s and missed the 2.5 s target. |
| [240 Write latency during catch-up](240-latency-during-catch-up.md) | Slow bulks came from collector pauses, early admission and false backlog pressure, not mainly from the JIT; after the fixes, bulk p99 during catch-up was 0.6 to 1.1 times the steady value of cold JVMs, but 1.5 to 2.0 times that of warm ones, which misses the goal. |
| [241 Searches behind a paused recovery task](241-paused-recovery-tasks.md) | A search, refresh or flush on a returning copy could wait 20 s for a queued indexing task; any more urgent task now replaces that one. |
| [250 Review of storage, backup and the operator's commands](250-storage-and-backup-review.md) | A model that wrote none of the code read storage, snapshots, the CLI and the administrative endpoints, and reproduced and fixed two data losses and one wrong answer. |
| [251 Running the documented commands](251-documented-commands.md) | A model ran the commands and examples of the README and the docs from clones of ebf031b, and all 255 steps passed, after earlier runs had found five faults in the docs. |
| [260 Second review of the search code](260-search-review-again.md) | A scroll could lose a whole shard and `search_after` could skip or repeat hits; these and twelve smaller defects are fixed, and expensive searches slow ingest but do not stall it. |
| [261 CPU of 64 kinds of search](261-search-cpu.md) | Sparse and multi-valued columns, numeric disjunctions, `top_hits`, `composite`, `filters` and infix wildcards take 1.6 to 15 times less CPU, but searches that OpenSearch answers from a numeric tree remain slower. |
| [270 Isolating ingest from other requests](270-request-isolation.md) | Document writes now have their own HTTP memory budget and worker threads, and an `_mget` can no longer exhaust the heap with error messages. |
| [271 Variance and margin of gets](271-get-variance.md) | Get throughput varies with the host's CPU contention, and four barriers in flight, rendering on two HTTP threads and yielding while polling raise it, at 10% more CPU per single PUT. |
| [280 The third promise list](280-third-promise-list.md) | The document promises were covered, but no recorded client changed the catalog and random faults hit one data node at a time; closing those gaps found the bugs in [281](281-third-promise-check.md). |
| [281 What the third promise check found](281-third-promise-check.md) | It found two losses of data, two wrong answers, one wrong status and two outages, all in the catalog, the controllers or the REST layer and all now fixed. |
| [300 The metadata log holds decisions](300-decisions-in-the-log.md) | The log holds resulting records with a checksum of the result; followers warm up the planner. |
| [301 The whole controller in the simulator](301-controller-in-the-simulator.md) | The controller on ports, an ideal log or Raft; what the old model hid; the module grew. |
| [302 Read levels for metadata](302-stale-metadata.md) | Why three read levels and the deletion fence stay (an argument; nothing built). |
| [310 MicroRaft instead of Ratis](310-raft-library.md) | MicroRaft 0.9 on our own disk and ports replaces Ratis; failover no slower, adapter longer. |
| [311 One file for the Raft log](311-raft-log-file.md) | One append-only file with Base64 frames holds term, vote, snapshot and entries. |
| [312 Rejoining with a replaced disk](312-rejoining-voters.md) | A controller that may have lost data waits for every other voter; random faults found five gaps in the earlier rule. |
| [320 Evidence instead of a timer](320-evidence-instead-of-a-timer.md) | A restarted copy is promoted alone only with its final log position; otherwise all candidates are merged by reconciled term. The design's "voided in a later term" lost an acknowledged write. |
| [321 Eligible copies](321-eligible-copies.md) | Removed copies stay candidates. The design's rule allowed a stale read, so the barrier asks the controllers. |
| [330 Absent copies keep their assignment, and no copy is destroyed at once](330-detached-copies.md) | Absent copies keep their assignment, and no copy is destroyed at once. |
| [331 One full disk does not stop a shard](331-flood-stage.md) | One full disk does not stop a shard. |
| [332 Unreadable mappings, failed look-ups and erasure](332-mapped-reads-and-erasure.md) | Unreadable mappings, failed look-ups and erasure. |
| [340 A connection names both ends](340-connections-name-both-ends.md) | A connection names both ends; how 0.1.0 is refused by name. |
| [341 A full queue refuses](341-full-queues.md) | A full queue refuses; audit of the other queues; periodic tasks. |
| [342 Feature levels and extensible encodings](342-feature-levels.md) | Length-delimited records, and the feature level. |
| [343 Checks at startup](343-startup-checks.md) | zstd, wildcard address, collector, host names. |
| [350 Moving an alias away from copies that are cut off](350-alias-fence.md) | Writes through an alias carry an epoch, and a move waits for the primaries. |
| [351 Snapshots under I/O errors, damage and deletions](351-snapshot-safety.md) | Absence only from ENOENT; reused files are verified; a deleted index is omitted. |
| [352 Bulks of tiny items, and the action lines of real clients](352-bulks-of-tiny-items.md) | Large bulks are written in slices, with a compressed response. |
| [353 Reports that grow with the cluster, filtered aliases, and settings without effect](353-reports-and-filtered-aliases.md) | Reports are charged to the read budget; filters wrap the query; settings work or are refused. |
| [360 One type per dynamic field and index](360-one-type-per-index.md) | Types are in the metadata; a copy assumes one, has it confirmed, and indexes again if it was wrong. |
| [361 Flattened keys and fields past the limit](361-keyed-fields.md) | Flattened keys and fields past the limit share segment fields whose terms start with a hash of the path. |
| [362 `_field_caps` and `_mapping` over many indices](362-field-capabilities.md) | `_field_caps` examines each distinct field once; responses are measured before they are allocated. |
| [370 Why the differential test missed results that depend on shards](370-what-the-differential-test-missed.md) | Why 6,500 random requests missed shard-dependent results, and what the wider tests found. |
| [371 The types of a whole search](371-types-of-a-whole-search.md) | Shards report types and assumptions; `_doc` values; points in time; the first scroll id. |
| [372 Percentiles that do not depend on the merge order](372-percentile-sketch.md) | Percentiles that do not depend on merge order. |
| [373 Pipeline aggregations run on rendered JSON](373-pipeline-aggregations.md) | Pipelines on rendered JSON, expression scripts, collapse, terminate_after. |
| [380 Migrating a log of commands](380-migration-of-the-command-log.md) | Each entry of 0.1.0's log is converted to records at the same index and term, by a frozen copy of its state machine. |
| [381 Health without a quorum](381-health-without-a-quorum.md) | Each health report asks the leader for a linearizable read, and the alert rules are evaluated on real scrapes. |
| [390 An independent check of index-wide field types](390-field-type-check.md) | The decision protocol held under faults; a review found five wrong answers, two unrestorable snapshots and a 99 s stall. |
| [392 An independent check of promotion, retention and full disks](392-independent-fault-check.md) | Directed runs under load found six faults that the simulator had not. |
| [394 Checking the new controller, the upgrade and the catalog](394-check-of-the-controller-and-upgrade.md) | An independent check on real processes: two controller outages, a leak of index names, three gaps in filtered aliases. |
| [396 396 A failed creation marked every copy of a node as corrupt](396-last-sweep-deleted-files.md) | A creation listed an unsynced log position, so recovery marked every copy of the node as corrupt. |
| [397 A merged operation in a durable void](397-last-sweep-unsynced-slot.md) | A successor's local checkpoint counted a fetched operation as durable because of the void that it replaced. |
| [398 Shards that did not converge in the last sweep](398-last-sweep-convergence.md) | Most convergence timeouts had the cause of 396; one was a conflict that the simulated operator did not end. |
| [400 Wake-ups of an idle node](400-idle-wake-ups.md) | Raft sleeps until its next timer; the idle target is missed (2.8%, as 0.1.0), with what remains. |
| [401 Initial heap and compiler options](401-heap-and-jvm-options.md) | The initial heap is a quarter of the maximum, up to 512 MB; JVM options that were not adopted. |
| [410 Checkpoints share frames and fsyncs across shards](410-lazy-checkpoints.md) | A bulk of generated ids takes 3 fsyncs instead of 5 to 9; client ids still cost per shard. |
| [420 Recent segments](420-recent-segments.md) | Small segments stay on the heap, are merged before a timed commit, and are built for several shards at once; with open dashboards that saves a third of the indexing threads' CPU and a quarter of the bytes written, and in `steady` no CPU. |
| [430 A cache per segment for repeated searches](430-segment-cache.md) | Phrase matches, pattern matches and block histograms, keyed by immutable segment; what remains in the profile. |
| [431 Sub-aggregations only for returned buckets](431-deferred-sub-aggregations.md) | Keys beyond the first 1,024 are collected in a second pass; terms are read in ordinal order. |
| [440 Smaller postings, columns and long terms](440-index-encodings.md) | Run-length postings and columns, and references to sample terms, make the index of container logs 2.4 times smaller and that of the reference corpus 6%. |
| [450 Work after 0.2.0 that was not released](450-unreleased-columnar-work.md) | Its commit and its main results. |

## Bugs of 0.2.0

- [backup-1: A snapshot on a node without the mount reported SUCCESS](backup-1-unmounted-repository.md)
- [backup-2: An interrupted restore of several indices could not be repeated](backup-2-repeated-restore.md)
- [backup-3: A hung repository mount stopped unrelated requests](backup-3-hung-repository.md)
- [backup-4: A search after a restore returned part of the documents](backup-4-partial-search-after-restore.md)
- [backup-5: A snapshot omitted indices that its pattern named](backup-5-snapshot-selection.md)
- [backup-7: A snapshot with over 4 MiB of templates or fields could not be restored](backup-7-large-restore.md)
- [backup-8: A stale restore task revived deleted documents](backup-8-stale-restore-task.md)
- [backup-12: One failed or damaged snapshot disabled its repository](backup-12-bad-snapshot.md)
- [backup-13: A repeated restore applied its aliases again](backup-13-repeated-aliases.md)
- [backup-14: A restore dropped settings that decide behavior](backup-14-restored-settings.md)
- [clients-1: ingest exited 0 after an OutOfMemoryError](clients-1-ingest-after-error.md)
- [clients-3: ingest ignored what followed a gzip member](clients-3-bytes-after-gzip.md)
- [clients-5: search --follow omitted lines that were not late](clients-5-follow-omits-lines.md)
- [clients-6: search --follow printed one line every second](clients-6-follow-repeats-line.md)
- [clients-7: search printed wrong results](clients-7-search-output.md)
- [clients-10: ingest misread U+FFFF and UTF-32](clients-10-rare-encodings.md)
- [controller-1: A lifecycle deletion committed after a change that forbade it](controller-1-deletion-after-policy-change.md)
- [controller-2: One wrong clock deleted a new index](controller-2-one-clock-deletes.md)
- [controller-3: An alias took the name of an unconfirmed deletion](controller-3-alias-takes-deleted-name.md)
- [controller-4: Accepted lifecycle input deleted an index that the user meant to keep](controller-4-lifecycle-input.md)
- [controller-8: A rollover adopted the new index of another alias](controller-8-rollover-adopts-foreign-successor.md)
- [controller-10: Concurrent catalog changes were not serializable](controller-10-catalog-not-serializable.md)
- [controller-18: A copy that had left the in-sync set confirmed a deletion](controller-18-deletion-confirmed-by-former-copy.md)
- [history-6: A scroll got 404 while its node was paused](history-6-scroll-of-paused-node.md)
- [indexing-1: Paths past the field limit matched wrongly](indexing-1-paths-past-the-limit.md)
- [indexing-2: A point in time returned other documents after a file copy](indexing-2-view-across-file-copy.md)
- [indexing-6: A field name occupied the indexing threads](indexing-6-template-backtracking.md)
- [leads-1: A metadata conflict reached write items as 409](leads-1-metadata-conflict-as-409.md)
- [leads-4: A deletion by query across a file copy deleted other documents](leads-4-deletion-across-file-copy.md)
- [leads-6: A stale restore task revived erased documents with default settings](leads-6-stale-restore-with-defaults.md)
- [leads-18: A search through an alias returned nothing while its indices were replaced](leads-18-replaced-indices.md)
- [replication-1: Catch-up under ingest exhausts the heap](replication-1-catch-up-exhausts-heap.md)
- [replication-2: A slow replica receives the live stream until its heap is exhausted](replication-2-slow-replica-exhausts-heap.md)
- [runtime-2: A suspended node served a stale search](runtime-2-suspended-node.md)
- [runtime-3: Clients that time out and retry during an outage end the surviving node](runtime-3-abandoned-writes.md)
- [search-1: A text variant hid the error of a range](search-1-invalid-date-bound.md)
- [search-2: One unfit value removed all matches of a variant](search-2-mixed-terms-list.md)
- [search-3: One index hid the range error of another](search-3-error-hidden-by-other-index.md)
- [search-4: Date queries matched the tokens of a text variant](search-4-date-matches-text-tokens.md)
- [search-5: A date histogram looped forever](search-5-date-histogram-overflow.md)
- [search-6: Date math in an index name selected another week](search-6-index-date-math-week.md)
- [search-7: A large integer became a float](search-7-large-integer-became-float.md)
- [search-8: A date in a second detection format became text](search-8-second-date-format.md)
- [search-9: A date histogram merged the buckets of an unsigned_long](search-9-unsigned-date-histogram.md)
- [search-17: "7d" was indexed as 7](search-17-suffixed-string.md)
- [security-1: Date math let a tenant take another tenant's name](security-1-date-math-escapes-role.md)
- [security-2: `create_doc` replaces another client's acknowledged document](security-2-predictable-ids.md)
- [security-3: Abandoned health waits stall the metadata of a node, or end the node](security-3-health-waits.md)
- [security-5: A revoked credential completed an open request](security-5-revoked-credential-completes-request.md)
- [security-6: A deleted user recreated itself through a paused node](security-6-paused-node-commits-for-deleted-user.md)
- [stress-1: A saturated network stops all writes](stress-1-saturated-network.md)
- [stress-2: Pausing one node crashes the coordinator of bulks](stress-2-coordinator-heap.md)
- [stress-6: A field name stopped all indexing](stress-6-template-backtracking.md)
- [stress-10: Requests of disconnected clients accumulate until the node crashes](stress-10-abandoned-requests.md)
- [stress-13: Concurrent bulks all get 429 on an idle node](stress-13-bulks-starve-each-other.md)
- [tools-3: verify called absent copies identical](tools-3-verify-absent-copies.md)
