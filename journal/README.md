# Journal

A design decision has one file, with the problem, the options, their numbers and the wrong guesses. A bug has one with its cause and its fix; its file is named after the
test or review that found it. Entries describe the code of their time, and current figures are in [performance](../docs/performance.md).

| Component | Design decisions | Bugs |
|---|---|---|
| Replication and recovery | [18](#replication-and-recovery) | [64](#bugs-replication-and-recovery) |
| Failure detection and overload | [18](#failure-detection-and-overload) | [28](#bugs-failure-detection-and-overload) |
| Storage and the column format | [25](#storage-and-the-column-format) | [57](#bugs-storage-and-the-column-format) |
| HTTP, transport and the write path | [24](#http-transport-and-the-write-path) | [137](#bugs-http-transport-and-the-write-path) |
| Search index and mappings | [36](#search-index-and-mappings) | [88](#bugs-search-index-and-mappings) |
| Queries and aggregations | [31](#queries-and-aggregations) | [78](#bugs-queries-and-aggregations) |
| Controllers | [14](#controllers) | [30](#bugs-controllers) |
| Allocation and restarts | [12](#allocation-and-restarts) | [27](#bugs-allocation-and-restarts) |
| Catalog, lifecycle and tenants | [13](#catalog-lifecycle-and-tenants) | [49](#bugs-catalog-lifecycle-and-tenants) |
| Snapshots and archives | [4](#snapshots-and-archives) | [82](#bugs-snapshots-and-archives) |
| Upgrades | [5](#upgrades) | [31](#bugs-upgrades) |
| Security | [2](#security) | [35](#bugs-security) |
| Commands, clients and monitoring | [3](#commands-clients-and-monitoring) | [66](#bugs-commands-clients-and-monitoring) |
| Benchmarks and scale runs | [16](#benchmarks-and-scale-runs) |  |
| Tests, reviews and code structure | [37](#tests-reviews-and-code-structure) | [7](#bugs-tests-reviews-and-code-structure) |

## Design decisions

### Replication and recovery

| Entry | Outcome |
|---|---|
| [010 Structure of the replication core](010-replication-core.md) | One range message serves live writes, resync, catch-up and gap repair, and a node that missed 1,467,000 operations was in sync 1.0 s after it joined. |
| [011 Gap tracker](011-gap-tracker.md) | A sorted array of ranges stays: it costs 0.02 ns per operation for bulks, 15 ns for single writes behind one gap, and 264 ns in the worst case. |
| [012 Read barrier or leases](012-read-barrier-or-leases.md) | The barrier stays, although leases serve 1.8 times as many gets: leases make safety depend on clocks and add their whole duration to every write stall. |
| [043 Write stalls and catch-up](043-stalls-and-catch-up.md) | Stalls met their targets except for one kill of the controller leader (539 ms against 500), a slow disk stalls writes for 4 to 5 s, and 1.4M missed operations were usually replayed in under 2 s. |
| [210 A disk image of an earlier run](210-image-of-an-earlier-run.md) | Six million new simulator seeds found one loss of data, three times: an old disk image passed the comparison of log positions; each disk now records its incarnation. |
| [211 History conflicts and forced promotion](211-history-conflicts-and-forced-promotion.md) | Copies now compare a hash of their whole history at each reconciliation, and a forced promotion no longer keeps a duplicate, needs a restart or empties a shard unasked. |
| [240 Write latency during catch-up](240-latency-during-catch-up.md) | Slow bulks came from collector pauses, early admission and false backlog pressure, not mainly from the JIT; after the fixes, bulk p99 during catch-up was 0.6 to 1.1 times the steady value of cold JVMs, but 1.5 to 2.0 times that of warm ones, which misses the goal. |
| [320 Evidence instead of a timer](320-evidence-instead-of-a-timer.md) | A restarted copy is promoted alone only with its final log position; otherwise all candidates are merged by reconciled term. The design's "voided in a later term" lost an acknowledged write. |
| [321 Eligible copies](321-eligible-copies.md) | Removed copies stay candidates. The design's rule allowed a stale read, so the barrier asks the controllers. |
| [330 Absent copies keep their assignment, and no copy is destroyed at once](330-detached-copies.md) | Absent copies keep their assignment, and no copy is destroyed at once. |
| [331 One full disk does not stop a shard](331-flood-stage.md) | One full disk does not stop a shard. |
| [410 Checkpoints share frames and fsyncs across shards](410-lazy-checkpoints.md) | A bulk of generated ids takes 3 fsyncs instead of 5 to 9; client ids still cost per shard. |
| [540 Deadlines instead of ticks](540-deadlines-instead-of-ticks.md) | A shard loop sleeps until its next deadline. |
| [666 Omitting idle shards from a time range](666-omitting-idle-shards.md) | The first design; see 730. |
| [712 Bounding the heap of an overloaded replica](712-bounding-the-heap-of-an-overloaded-replica.md) | A node bounds the batches that it holds from all primaries together. |
| [911 Resend timeouts follow the round trip](911-adaptive-resends.md) | Probes and confirmations wait three round trips, so a saturated loop repeats few of them. |
| [915 Batches of one document](915-batches-of-one-document.md) | Replication and storage take about 30% less for a batch of one document. |
| [941 One catch-up window for each pair of nodes](941-shared-catch-up-window.md) | Replays take turns in the sum of their shares, and an admission is deferred for at most 3 s. |

### Failure detection and overload

| Entry | Outcome |
|---|---|
| [042 Overload](042-overload.md) | A node replicates at most 4 MiB per shard thread and queues the rest before it takes sequence numbers, which cut removals of healthy copies at 5x overload from 12 to 14 per run to none. |
| [140 Telling a slow disk from load](140-slow-copies.md) | A copy is now judged by its fsync times relative to a peer's, which cut the stall on a slow disk from about 4 s to under 2 s; the first version removed healthy copies on a saturated disk and needed three corrections. |
| [141 Where the time of a failover goes](141-failover-trace.md) | The largest untraced part of a kill was the kernel freeing the dead process's heap before it closed the sockets, which huge pages cut from about 200 ms to 40 ms; with three smaller waits removed, killing the controller leader stalled writes for 279, 367 and 865 ms, the last in a run that was slow before the kill. |
| [230 Telling overload from a fault](230-overload-or-fault.md) | Nodes now recognize overload from indexing backlog and CPU starvation, and judge slow copies leniently while it lasts, which cut removals and resignations on 16 starved nodes from 12 and 106 per run to none. |
| [231 Failed writes on a saturated disk](231-admission-deadline.md) | The wait for the in-flight limit had no deadline, so queued writes timed out with an unknown outcome; they now get 429 after at most 5 s. |
| [232 Slow and broken links between data nodes](232-impaired-links.md) | Nodes ping lagging peers on the control connection; a replica behind a slow link now leaves the in-sync set, and a node with broken links gets no new copies. |
| [550 One health policy](550-one-health-policy.md) | Only in commit 3c681986. Dropped: on 400 nodes it removed 278 healthy copies, and it deletes several fixes of 0.3.0. |
| [551 One flow control](551-one-flow-control.md) | Only in commit 3c681986. Dropped together with [550](550-one-health-policy.md). |
| [675 One health policy, second attempt](675-one-health-policy.md) | Health is judged by `replication.health` from plain samples, and the load of a node now excuses only that node. |
| [676 Primaries leave slow nodes](676-primaries-leave-slow-nodes.md) | The leader hands off the primaries of a node that two healthy peers find slow. |
| [720 A primary resigns only to a better successor](720-resignation-needs-a-better-successor.md) | If all links are slow, nothing moves. |
| [841 A paused process refuses clients and searches](841-paused-process-steps-aside.md) | Beside a node that is paused 90% of the time, search p99 fell from 5.9 to 1.9 s, because that node refuses clients and searches. |
| [920 Breaking the feedback of overload](920-breaking-the-feedback.md) | A loaded node is judged by its progress, and moves share one budget, so overload removes no copy. |
| [925 Admission by queue time](925-admission-by-queue-time.md) | Excess writes wait before parsing, and get 429 after a second. |
| [926 Pacing by rate instead of by delay](926-pacing-by-rate.md) | A backlog limits the bytes of each index instead of delaying each request. |
| [927 Steering generated ids away from busy nodes](927-steering-generated-ids.md) | New turns avoid a node that is short of processor time. |
| [930 Refusing searches by the time that they queue](930-refusing-searches.md) | A node refuses arriving searches once its queue has been late for three seconds. |
| [943 The share of the shard loop](943-share-of-the-shard-loop.md) | On four or more processors the loop runs at nice -10, which halves the latency of scattered bulks. |

### Storage and the column format

| Entry | Outcome |
|---|---|
| [001 One batch encoding for wire, log and segments](001-batch-encoding.md) | Sources are compressed once on the coordinating node in 32 KiB zstd blocks, and per-operation metadata is stored as residuals from a line, so a batch of generated ids has no metadata per document. |
| [020 Write-ahead log: one per node, recycled files, no pacing](020-write-ahead-log.md) | One log per node costs half the CPU of a log per shard, recycling its files cuts commit latency 2.7x, and fsync pacing stays off by default. |
| [021 Compression level and block size](021-compression.md) | Blocks of 32 KiB at zstd level 1 halve the cost of a get for 5% more bytes than blocks of 64 KiB. |
| [022 Id index and gets](022-id-index.md) | Hash-ordered, memory-mapped runs answer a lookup in 0.2 to 4 µs, and storage costs 0.6 µs per document and copy with generated ids, or 1 to 2.2 µs with client ids. |
| [120 Telling a torn last WAL frame from a corrupt one](120-torn-or-corrupt.md) | Stamps at both ends of each 512-byte sector prove an incomplete write, so recovery no longer takes a damaged last frame for a torn one; they cost 3.1% of the log's bytes and no fsync. |
| [121 Recovering failed copies, and salvaging a corrupt last copy](121-failed-and-corrupt-copies.md) | A node restarts itself within its process once a failed disk works again, and `seqstore salvage` exports everything outside the damaged block of a last copy. |
| [122 CPU of storage and compression](122-storage-cpu.md) | Gathered segment writes, copying id entries undecoded and rarer compaction of hot shards cut `overwrite` by 9% in CPU; `not-indexed` takes 4.7 to 5.0 µs per document, under its target of 6 but above a goal of 4.5. |
| [332 Unreadable mappings, failed look-ups and erasure](332-mapped-reads-and-erasure.md) | Unreadable mappings, failed look-ups and erasure. |
| [500 A column codec for sources](500-source-codec.md) | Only in commit 3c681986. |
| [510 Sealed ranges](510-sealed-ranges.md) | Only in commit 3c681986. |
| [511 One copy encodes a range](511-shared-ranges.md) | Only in commit 3c681986. |
| [512 References in the id index](512-id-references.md) | Only in commit 3c681986. |
| [513 Gets from sealed ranges](513-gets-from-sealed-ranges.md) | Only in commit 3c681986. |
| [543 Commits on the shard loop](543-commits-on-the-shard-loop.md) | While fsyncs are short and rare, the shard loop syncs the log itself, and a standby thread runs the loop if one hangs. |
| [630 Column blocks](630-column-blocks.md) | Sealed sources take 45.5 bytes on the reference corpus and 8.8 on container logs, where rows take 124 and 81. |
| [635 Sealed batches](635-sealed-batches.md) | A stored document takes 45 bytes on the reference corpus and 9 on container logs, where rows take 126 and 82. |
| [636 Gets and overwrites on columns](636-gets-and-overwrites-on-columns.md) | With [column blocks](630-column-blocks.md) and [sealed batches](635-sealed-batches.md), `overwrite` ran at half the rate of release 0.3.0, and a get took two to ten times its decoding time. |
| [640 Templates for a column of messages](640-message-templates.md) | Messages take 14.5 bytes on the reference corpus and 6.1 on container logs, where zstd pages take 39 and 21. |
| [705 Storing each value once](705-values-stored-once.md) | Wide numbers are read from the sources; keyword ordinals and dates stay in the index. |
| [706 Verifying a sealed block by columns](706-verifying-by-columns.md) | Sealing takes a tenth to a third less CPU. |
| [715 Sealing under overwrites](715-sealing-under-overwrites.md) | A pause after a compaction saves a fifth of the CPU of overwrites. |
| [800 The cost of encoding a request](800-request-encoding.md) | Validating, encoding and verifying a bulk takes a fifth less CPU on container logs, and half the allocation. zstd is half of what remains. |
| [801 Sealed batches as deltas](801-sealed-batch-deltas.md) | A replica no longer receives the text pages that it holds, so a sealed batch of text without templates takes 27 to 30 bytes per document on the network instead of 93 to 145. |
| [916 Flushes of small copies](916-flushes-of-small-copies.md) | Faster compression of unsealed rows, and no second manifest for idle copies. |
| [917 Gets from a mapping, and the rest of the gap to 0.3.0](917-gets-from-a-mapping.md) | Frequently read segments are mapped, which saves about 30% of a get's read thread. |

### HTTP, transport and the write path

| Entry | Outcome |
|---|---|
| [040 Threads for shards](040-shard-threads.md) | Shards and their connections run on one thread per four cores, which by itself served 64% more gets and used 27% less CPU per PUT than one thread per core. |
| [041 Routing generated ids](041-batch-routing.md) | A bulk of generated ids goes to one shard, preferably a local primary, which takes 35% less CPU for replication and storage than scattering it over all shards. |
| [070 Parsing and answering a bulk request](070-bulk-parsing.md) | A byte-level validator, action lines matched by comparison and response templates bring the HTTP layer to 0.8 to 1.1 µs per document, socket calls included, against a goal of 1 µs. |
| [072 Threads for HTTP](072-http-threads.md) | One HTTP I/O thread per four cores served 17 to 36% more gets than one per core on an overloaded machine; [271](271-get-variance.md) later chose one per two cores. |
| [171 Get throughput](171-get-throughput.md) | Polling at high rates, a smaller cache entry and a cheaper load generator were kept; a one-round-trip barrier gained 8 to 12% and was reverted, because the design has the primary confirm its term. |
| [270 Isolating ingest from other requests](270-request-isolation.md) | Document writes now have their own HTTP memory budget and worker threads, and an `_mget` can no longer exhaust the heap with error messages. |
| [271 Variance and margin of gets](271-get-variance.md) | Get throughput varies with the host's CPU contention, and four barriers in flight, rendering on two HTTP threads and yielding while polling raise it, at 10% more CPU per single PUT. |
| [340 A connection names both ends](340-connections-name-both-ends.md) | A connection names both ends; how 0.1.0 is refused by name. |
| [341 A full queue refuses](341-full-queues.md) | A full queue refuses; audit of the other queues; periodic tasks. |
| [352 Bulks of tiny items, and the action lines of real clients](352-bulks-of-tiny-items.md) | Large bulks are written in slices, with a compressed response. |
| [353 Reports that grow with the cluster, filtered aliases, and settings without effect](353-reports-and-filtered-aliases.md) | Reports are charged to the read budget; filters wrap the query; settings work or are refused. |
| [400 Wake-ups of an idle node](400-idle-wake-ups.md) | Raft sleeps until its next timer; the idle target is missed (2.8%, as 0.1.0), with what remains. |
| [541 Turns of generated ids](541-turns-of-generated-ids.md) | A coordinator stays on one shard for a tenth of a shard's size, at most 16,384 documents, and prefers its smallest local primary. |
| [542 Small writes on one thread](542-writes-on-one-thread.md) | Only in commit 3c681986. Not ported: it gains 3 µs. |
| [544 Bulks with client ids](544-bulks-with-client-ids.md) | The target is missed: a bulk with client ids still costs per shard. |
| [545 Single PUTs, and other shapes](545-single-puts.md) | Only in commit 3c681986. |
| [592 Ingest pipelines](592-ingest-pipelines.md) | Processors run on the coordinating node, within its memory budget. |
| [655 CPU of the write path](655-write-path-cpu.md) | Fewer visits of each copy, and fewer wake-ups, make the shard loops about a fifth cheaper in `500-indices`, and a tenth in `scattered-ids`. |
| [711 The fixed cost of a small shard request](711-small-shard-requests.md) | Replicas answer on the primary's connection. |
| [750 OTLP as a transcoder](750-otlp.md) | Records become JSON documents in front of the bulk path. |
| [751 An interpreter for a part of Painless](751-ingest-scripts.md) | Real integrations need scripts in their pipelines. |
| [802 Short scheduler slices](802-scheduler-slices.md) | A slice of 0.5 ms for the threads that every acknowledgment passes takes 15 to 40% off the median latency of a bulk on busy cores. |
| [820 Bulks with client ids: what they wait for, and what they cost](820-bulks-with-client-ids.md) | Such bulks probably wait for the pacing of the indexing backlog, and not for the fixed cost of a shard request. Their CPU targets are missed. |
| [910 Paced shard loops](910-paced-shard-loops.md) | Under scattered bulks, shards share packets and fsyncs in cycles of up to 8 ms. |

### Search index and mappings

| Entry | Outcome |
|---|---|
| [050 Search index design](050-index-design.md) | Segments written directly from a sorted batch cost 5.1 to 6.1 µs and 104 bytes per document, against 31 to 34 µs and 146 bytes with Lucene's `IndexWriter`, and give the same hits and scores. |
| [051 The indexing hot path, change by change](051-index-hot-path.md) | Cache misses, not instructions, limit segment building: overlapping them gained 17%, packing hexadecimal terms saved 16% of the bytes, and five other ideas gained nothing. |
| [052 Index once, share the segments](052-segment-sharing.md) | Replicas import the primary's segments and merges, which takes indexing on three copies from 14-18 to 6-7 µs per document and the whole server from 25-31 to 16-20. |
| [053 Bounding the indexing backlog](053-indexing-backlog.md) | The backlog is bounded in estimated seconds, not operations, because a bound in operations let saturated nodes fall tens of seconds behind on large documents. |
| [078 Mapping updates and dynamic fields](078-mapping-updates.md) | `PUT _mapping` reads the shards' dynamic fields and refuses to change their type, and data streams map `@timestamp` as a date. |
| [150 The same dynamic fields on every copy](150-dynamic-fields.md) | Compaction records a shard's dynamic fields with their sequence numbers, and the field limit is part of the mapping version, so a rebuilt index equals the original. |
| [151 Sharing with large documents and on a hot shard](151-hot-shards-and-large-documents.md) | Replicas no longer repeat the primary's work, which takes 10 KB documents from 720-800 to 480-610 µs, and idle replicas build parts of a hot shard, which raises it from 186,000-257,000 to 302,000-344,000 documents/s. |
| [152 Pacing writes for recent searches](152-backlog-pacing.md) | An integral term holds the indexing backlog near 0.7 s at peak rate; a lower limit with a slow release also shortened the waits, but cost up to 43% of the throughput. |
| [153 Four more attempts on the indexing hot path](153-index-hot-path-again.md) | None of four changes made segment building faster, so none was kept. |
| [360 One type per dynamic field and index](360-one-type-per-index.md) | Types are in the metadata; a copy assumes one, has it confirmed, and indexes again if it was wrong. |
| [361 Flattened keys and fields past the limit](361-keyed-fields.md) | Flattened keys and fields past the limit share segment fields whose terms start with a hash of the path. |
| [362 `_field_caps` and `_mapping` over many indices](362-field-capabilities.md) | `_field_caps` examines each distinct field once; responses are measured before they are allocated. |
| [420 Recent segments](420-recent-segments.md) | Small segments stay on the heap, are merged before a timed commit, and are built for several shards at once; with open dashboards that saves a third of the indexing threads' CPU and a quarter of the bytes written, and in `steady` no CPU. |
| [440 Smaller postings, columns and long terms](440-index-encodings.md) | Run-length postings and columns, and references to sample terms, make the index of container logs 2.4 times smaller and that of the reference corpus 6%. |
| [520 A group index in place of keyword postings](520-group-index.md) | Only in commit 3c681986. |
| [521 Postings per template](521-text-templates.md) | Only in commit 3c681986. |
| [522 Unique keywords as hashes](522-hashed-keywords.md) | Only in commit 3c681986. |
| [523 Shorter columns and entries, cold reads, and the CPU of the new index](523-index-size-and-cpu.md) | Only in commit 3c681986. |
| [530 One indexing pipeline and one pull](530-indexing-pipeline.md) | Only in commit 3c681986. |
| [531 The open tail](531-open-tail.md) | Only in commit 3c681986. |
| [585 Custom analyzers are bound into the mapping](585-custom-analysis.md) | An index's analysis settings become part of its mapping. |
| [610 Dynamic numbers keep their values](610-dynamic-numbers.md) | Exact integers and doubles under unchanged types. |
| [611 Timestamps of logging libraries](611-timestamps-of-logging-libraries.md) | Spellings, epoch units, and a warning for the rest. |
| [645 Porting the index encodings and the indexing pipeline](645-port-of-the-indexing-pipeline.md) | The encodings and the pipeline of entries 520 to 531 replace `CopyIndexer`, offers and heap segments, whose last commit is e8392bad. |
| [646 Search segments are built once](646-segments-built-once.md) | A turn of 200,000 generated ids becomes one segment, and full segments are not merged until a shard has 128. |
| [647 New and returning copies pull the search index](647-returning-copies-pull-segments.md) | A moved copy is searchable in a fifth of the time and with a seventh of the CPU of release 0.3.0, and a returning copy pulls the segments that cover what it missed instead of indexing those operations. |
| [650 Indexing column by column](650-indexing-columns.md) | A column block is indexed without JSON: each path is resolved once, each dictionary entry is converted and tokenized once, and values are appended in runs. |
| [651 Text in pages, and texts that values share](651-text-in-pages.md) | Text is tokenized 8 KiB at a time with word-wide masks, and a text field stores a text number per document, so a repeated value is tokenized, hashed and inverted once. |
| [653 Rare tokens: measured, and not yet hashed](653-rare-tokens.md) | Tokens with a digit that occur fewer than 8 times in a segment take three quarters of a text field. |
| [700 Rare tokens as hashes](700-hashed-tokens.md) | The index of `message` halves; indexing is no cheaper, and patterns of digits are slower. |
| [810 The last bytes of the search index](810-index-bytes.md) | The reference corpus takes 69.2 to 69.9 bytes per document and copy, and container logs 23.1, at about 35 µs per hit of a unique keyword. |
| [811 Indexing is bound by its instruction count](811-indexing-cpu.md) | Indexing takes 14 to 18% less CPU on logs, and no remaining item is above a sixth of it. |
| [840 Views beside sealing](840-views-beside-sealing.md) | A searched primary appends before a view asks, and writes its tail beside a new one, which cut search p99 from 357 to 62 ms with one node of three down. |
| [935 Why indexing doubled under overload, and the budget of the tails](935-tail-budget.md) | Retained tails made every refresh write a segment. Segments are now three to four times as large. |
| [936 A new primary takes over the tail, and a returning copy needs no new segment](936-taking-over-the-index.md) | After a handoff each document is parsed once; after a crash the lost tails are indexed again. |
| [937 Term tables of tails are cold](937-cold-term-tables.md) | A table grows only with its lookups, which saves 5% of indexing. |

### Queries and aggregations

| Entry | Outcome |
|---|---|
| [060 Keeping searches recent when a copy misses a refresh](060-search-recency.md) | A refresh invalidates every copy's read barrier, and waits out the barrier's maximum age of 1 s if a copy does not confirm. |
| [062 Search speed: batches, block bounds and segment statistics](062-search-speed.md) | Histograms and terms aggregations became 2 to 24 times cheaper; the latency comparison on a large index ran on an overloaded machine and does not settle p99. |
| [161 Search latency on equal indices](161-search-latency.md) | The five largest gaps to OpenSearch shrank 3.7 to 74 times, numeric filters take half the CPU and index patterns save 1.6 ms, but the six reference searches did not get measurably faster. |
| [241 Searches behind a paused recovery task](241-paused-recovery-tasks.md) | A search, refresh or flush on a returning copy could wait 20 s for a queued indexing task; any more urgent task now replaces that one. |
| [261 CPU of 64 kinds of search](261-search-cpu.md) | Sparse and multi-valued columns, numeric disjunctions, `top_hits`, `composite`, `filters` and infix wildcards take 1.6 to 15 times less CPU, but searches that OpenSearch answers from a numeric tree remain slower. |
| [371 The types of a whole search](371-types-of-a-whole-search.md) | Shards report types and assumptions; `_doc` values; points in time; the first scroll id. |
| [372 Percentiles that do not depend on the merge order](372-percentile-sketch.md) | Percentiles that do not depend on merge order. |
| [373 Pipeline aggregations run on rendered JSON](373-pipeline-aggregations.md) | Pipelines on rendered JSON, expression scripts, collapse, terminate_after. |
| [430 A cache per segment for repeated searches](430-segment-cache.md) | Phrase matches, pattern matches and block histograms, keyed by immutable segment; what remains in the profile. |
| [431 Sub-aggregations only for returned buckets](431-deferred-sub-aggregations.md) | Keys beyond the first 1,024 are collected in a second pass; terms are read in ordinal order. |
| [561 Hedged searches](561-hedged-searches.md) | Only in commit 3c681986. Dropped: hedges gave no measured gain in p99. |
| [562 Fair scheduling of searches](562-fair-search-scheduling.md) | Beside four wildcard searches on another index, a search of 20 ms takes 22 to 23 ms instead of 2.9 s. |
| [563 The CPU of the fan-out](563-fan-out-cost.md) | Only in commit 3c681986. Not ported yet. |
| [580 Searches of the `dashboards` scenario](580-dashboard-searches.md) | Hash maps for `terms`, and hits merged as sorted runs. |
| [581 64 kinds of search on the new formats](581-search-kinds-on-the-new-formats.md) | Batches by word, integer sums, and composite keys by hash. |
| [582 Deferred sub-aggregations at any depth](582-nested-deferral.md) | Further passes replace state for every value. |
| [593 Slices, automatic intervals and queries on all fields](593-slices-and-automatic-intervals.md) | Sliced scrolls, `auto_date_histogram` and `index_filter`. |
| [641 Percentiles](641-percentile-kernel.md) | Sorted bins, merged with radix-sorted batches. |
| [652 Searches of tokens with templates](652-token-searches-on-templates.md) | Templates save 17 and 8 bytes per document, and their searches remain slower than those of release 0.3.0: in the mean 1.45 times on the reference corpus and 1.1 times on container logs. |
| [665 Choice of a copy for a search](665-choice-of-a-copy.md) | Forty clients on one shard with three copies get 3.6 to 3.9 times the searches per second. |
| [701 Patterns on hashed fields](701-patterns-on-hashed-fields.md) | Patterns of words read neither numbers nor sources. |
| [730 Omitting idle indices](730-idle-indices.md) | Primaries declare time bounds, and a search polls the nodes. |
| [752 Background tasks](752-background-tasks.md) | Results stay in one node's memory. |
| [755 ES\|QL as one search](755-esql.md) | The plan runs as a collector of the query phase. |
| [761 A live tail by sequence numbers](761-live-tail.md) | A search after a cursor replaces the time window. |
| [780 Counting in bulk](780-searches-in-bulk.md) | High-cardinality groups merge sorted terms; cheap searches remain slower than in 0.3.0. |
| [830 Search CPU: patterns, frequent terms and tails](830-search-cpu.md) | Searches take 1.5 to 1.7 times less CPU than in 0.3.0 on the reference corpus, for a target of 2. Rare tokens, trace ids and patterns of digits remain slower. |
| [871 Timing the live tail and the requests of dashboards](871-timing-dashboard-requests.md) | A tail costs the same on 10,000 logs as on 3M. `categorize_text` reads one column instead of whole sources, for 2 to 3.5 times less CPU. |
| [931 Offloading the searches of a slow node](931-offloading-a-slow-node.md) | Searches leave a slow node within a budget, and not while all are busy. |
| [932 Search threads that yielded their share](932-yielding-search-threads.md) | Yielding gave away the share of searches on busy nodes. |
| [933 The cost of a wide search](933-cost-of-a-wide-search.md) | Phrases are matched by blocks, and slow renewals of a view overlap. |

### Controllers

| Entry | Outcome |
|---|---|
| [030 Raft over the node transport](030-raft-over-the-node-transport.md) | Ratis runs on our own transport through its RPC plug-in interface, which gave immediate elections after a crash and a place to keep old disks from voting. |
| [031 Controllers with empty or old disks](031-controllers-with-old-disks.md) | A restarted controller asks all the others what it may have forgotten, unless a record in a memory file system proves that its directory is current. |
| [220 Losing most controller disks](220-lost-controller-majority.md) | The controllers now continue from a minority's log only if every data node proves that it saw nothing later, or an operator accepts the loss; before, they continued silently and served a stale copy. |
| [221 Killing the controller leader](221-controller-leader-failover.md) | A new leader spent a third or more of a failover linking Ratis's leader code; running that code once in advance cut the median time from kill to committed absence from 232 to 172 ms, while the longest stall improved by less than its spread. |
| [300 The metadata log holds decisions](300-decisions-in-the-log.md) | The log holds resulting records with a checksum of the result; followers warm up the planner. |
| [302 Read levels for metadata](302-stale-metadata.md) | Why three read levels and the deletion fence stay (an argument; nothing built). |
| [310 MicroRaft instead of Ratis](310-raft-library.md) | MicroRaft 0.9 on our own disk and ports replaces Ratis; failover no slower, adapter longer. |
| [311 One file for the Raft log](311-raft-log-file.md) | One append-only file with Base64 frames holds term, vote, snapshot and entries. |
| [312 Rejoining with a replaced disk](312-rejoining-voters.md) | A controller that may have lost data waits for every other voter; random faults found five gaps in the earlier rule. |
| [381 Health without a quorum](381-health-without-a-quorum.md) | Each health report asks the leader for a linearizable read, and the alert rules are evaluated on real scrapes. |
| [571 An idle controller, and heartbeats that do not need the Raft thread](571-idle-controller-and-raft-heartbeats.md) | Only in commit 3c681986. Dropped: it rewrites the timing of Raft to gain 1% of a core. |
| [572 Ratis on our own log, and what remains around MicroRaft](572-ratis-on-our-own-log.md) | Only in commit 3c681986. An experiment that changed nothing. |
| [891 A rack restart on 1,000 nodes](891-one-thousand-nodes.md) | The metadata knows the shards of each node, and the leader compresses each delta once, so that a restart makes no node scan all shards. |
| [893 A ping storm on 400 nodes](893-ping-storm-on-400-nodes.md) | Reports of slow links spread until every node pinged every other. A node now follows them only for its neighbors, and no thread has a lower nice value. |

### Allocation and restarts

| Entry | Outcome |
|---|---|
| [032 Allocation inside the state machine, balancing outside it](032-allocation.md) | Promotion and placement run in the replicated state machine, so a rack failure is one log entry, while balancing is planned on the leader from data that is not replicated. |
| [130 The CPU cost of a restart](130-restart-cost.md) | A returning one-core node spent most of its CPU time on class loading, compilation and page faults; an ahead-of-time cache removes much of that, while higher compiler thresholds helped catch-up but halved early request throughput and were reverted. |
| [401 Initial heap and compiler options](401-heap-and-jvm-options.md) | The initial heap is a quarter of the maximum, up to 512 MB; JVM options that were not adopted. |
| [570 Search-ready copies, returning nodes and added nodes](570-search-ready-copies-and-new-nodes.md) | The metadata says which copies have a current search index, and moves, handoffs and `safe_to_stop` wait for it; a new index is spread as if an added node were as full as the others. |
| [590 Compiler options](590-compiler-options.md) | Less inlining saves 9 to 29% of the CPU of a new JVM. |
| [677 Clients and a returning node](677-returning-nodes.md) | A returning node is not ready until its copies are in sync, and compiles the encoding of bulks meanwhile. |
| [678 The training run of the ahead-of-time cache](678-training-run.md) | The recorded node now does what a restarted production node does, in about the same time as before. |
| [679 Restarts on the column engine](679-restarts-on-the-column-engine.md) | A restarted JVM only pulls segments, so its indexer is not compiled when it gets primaries. |
| [710 A fixed heap](710-fixed-heap.md) | The long pauses were page faults of a growing heap. |
| [721 A restarted node warms up before it gets primaries](721-warm-up-before-primaries.md) | Search p99 in a rolling restart fell from about 25 s to 2 s. |
| [844 The length of the warm-up](844-length-of-the-warm-up.md) | A warm-up ends when its builds stop getting cheaper and 200 searches have run, instead of nearly always taking its limit of 30 s. |
| [942 Balancing made an added node the hot spot of a new index](942-new-index-on-an-added-node.md) | A target first gets only its share of each index. |

### Catalog, lifecycle and tenants

| Entry | Outcome |
|---|---|
| [071 Rolling over without stalling ingest](071-rollover.md) | A rollover creates the new index in one transaction and switches to it in a second, once its shards accept writes; writes during a rollover were no slower than usual. |
| [200 Patterns and aliases on a node with stale metadata](200-stale-names.md) | Reads of a pattern or alias now need a controller quorum, and writes to an alias check for newer metadata in the background. |
| [201 Deleting an index whose copies are cut off](201-deletion-fence.md) | A deletion now needs one in-sync copy of each shard to confirm it, because copies that were cut off acknowledged writes to an index that had been deleted and created again. |
| [350 Moving an alias away from copies that are cut off](350-alias-fence.md) | Writes through an alias carry an epoch, and a move waits for the primaries. |
| [552 Fairness between indices](552-fairness-between-indices.md) | Only in commit 3c681986. Dropped together with [550](550-one-health-policy.md); its fair workers can be ported alone. |
| [586 Data stream retention, passthrough objects and built-in components](586-production-templates.md) | Retention is two internal settings of the write index. |
| [685 A catalog for 20,000 data streams](685-catalog-scale.md) | The steps of different data streams commute, no step or delta scans all indices, and a shared mapping is counted once. |
| [686 The write block](686-write-block.md) | `_block/write` is acknowledged once the primary of each shard has the block and its global checkpoint equals its highest slot. |
| [687 The write rate limit](687-write-rate-limit.md) | Each primary admits `index.write.rate_limit` divided by the number of shards. |
| [688 Backpressure on those who cause it](688-backlog-charges.md) | A write is delayed for a node's indexing backlog only if its index holds that backlog, and the parser threads serve indices equally. |
| [689 Exact usage](689-usage.md) | Each copy counts the index operations and source bytes that become stable, as it counts live documents. |
| [731 Costs of many tenants](731-costs-of-many-tenants.md) | Scans and requests per transaction are gone; the tails beside floods remain. |
| [842 A small tenant beside a flood, and the priority of the I/O threads](842-priority-of-io-threads.md) | A small index's bulk p99 beside a flood fell from 423–497 ms to 139–167, which still misses its target. |

### Snapshots and archives

| Entry | Outcome |
|---|---|
| [024 Snapshots copy operations, and a restore replays documents](024-snapshots.md) | A snapshot appends each shard's new batches to the repository, and a restore uses the ordinary write path, so neither adds a state to the replication protocol. |
| [351 Snapshots under I/O errors, damage and deletions](351-snapshot-safety.md) | Absence only from ENOENT; reused files are verified; a deleted index is omitted. |
| [591 S3 repositories and scheduled snapshots](591-s3-repositories.md) | One blob store interface for directories and buckets, with a lock against concurrent deletions. |
| [740 Archived indices](740-archive.md) | One transaction switches an index to files in a repository, which the local search code reads through a cache. |

### Upgrades

| Entry | Outcome |
|---|---|
| [342 Feature levels and extensible encodings](342-feature-levels.md) | Length-delimited records, and the feature level. |
| [380 Migrating a log of commands](380-migration-of-the-command-log.md) | Each entry of 0.1.0's log is converted to records at the same index and term, by a frozen copy of its state machine. |
| [573 Upgrades in the simulator, a strict rolling upgrade, and the cost of the new controller](573-upgrades-in-the-simulator.md) | Only in commit 3c681986. The simulated upgrades are not ported yet. |
| [600 Dropping feature level 1](600-dropping-feature-level-1.md) | Six faults close by deletion, and older data opens after a stop of the whole cluster. |
| [900 Running beside release 0.4.0](900-level-3-is-frozen.md) | Search format 12 is reverted, and three messages wait for level 4. |

### Security

| Entry | Outcome |
|---|---|
| [023 Security: the JDK's TLS and one directory per node](023-security.md) | TLS and authentication add about 1 µs of CPU per document, which is within the noise of the measurement, and 1 to 3 ms to the median bulk. |
| [785 Announcing deletions of API keys by owner](785-announcing-key-deletions-by-owner.md) | A repeated deletion also reaches a node that was cut off. |

### Commands, clients and monitoring

| Entry | Outcome |
|---|---|
| [251 Running the documented commands](251-documented-commands.md) | A model ran the commands and examples of the README and the docs from clones of ebf031b, and all 255 steps passed, after earlier runs had found five faults in the docs. |
| [343 Checks at startup](343-startup-checks.md) | zstd, wildcard address, collector, host names. |
| [612 Microseconds in `search`, and NUL bytes in `ingest`](612-ordinary-log-files.md) | Order by microseconds, and lines around NUL bytes. |

### Benchmarks and scale runs

| Entry | Outcome |
|---|---|
| [000 Baseline](000-baseline.md) | The first commit that does the main job from start to finish costs 115 µs of CPU per acknowledged, searchable, three-copy document. |
| [002 Load generator and comparison method](002-load-generator.md) | Each document is a pure function of a seed and its number, so answers are checked without storing what was sent, and CPU time is read only when all copies have finished indexing. |
| [033 Four hundred nodes](033-four-hundred-nodes.md) | 400 nodes took 1.5M documents/s through a rack's power loss without losing a write, but the rack needs 26–31 s instead of 15 s to be in sync, because its new JVMs are short of CPU. |
| [061 What the comparison with OpenSearch found](061-comparison-with-opensearch.md) | Random requests exposed ten faults or deviations in seqstore, all fixed, and several faults in OpenSearch 3.5 that the generator now avoids. |
| [100 Measuring the first release](100-measuring-the-first-release.md) | Every cost target is met with margin; bulk p99 during catch-up misses its target, and gets meet theirs only narrowly. |
| [131 Four hundred nodes, on one build](131-four-hundred-nodes-again.md) | With the changes of entry 130, a rack was in sync 7 s after its last node listened, instead of 26–31 s; bulk p99 missed its target in the second minute of new JVMs. |
| [233 Four hundred nodes, with overload detection](233-four-hundred-nodes-third-time.md) | At 8.2M documents/s no healthy copy was removed, against about 200 before; one of three rack power losses stalled a bulk for 3.7 s and missed the 2.5 s target. |
| [450 Work after 0.2.0 that was not released](450-unreleased-columnar-work.md) | Its commit and its main results. |
| [560 Mixed traffic, unreachable nodes and traces](560-mixed-traffic.md) | The load generator now produces the traffic under which 400 nodes were slow, and every search and bulk says where it spent its time. |
| [594 Mixed traffic on 40 and 400 nodes](594-mixed-traffic-at-scale.md) | The new formats and scheduling were no worse than 0.1.0 on 40 nodes, and are much worse on 400. |
| [620 Scenarios for restarts and slow nodes](620-disturbance-scenarios.md) | Search readiness shortens the search tail of a rolling restart, but every target for restarts is still missed by far. |
| [660 Profile of the column engine](660-profile-of-the-column-engine.md) | With column blocks, sealing and column indexing together, `dense` takes about as much CPU as in release 0.3.0, and container logs a fifth less. |
| [760 The column engine on 400 nodes](760-column-engine-on-400-nodes.md) | On the same machines it answers faster than 0.3.0, for about as much CPU. |
| [890 Where the time goes at full size](890-where-the-time-goes.md) | On 100 machines, bulks and searches mostly waited for cores, so each document must cost less CPU and fewer bytes on the network. |
| [892 The targets of 0.4.0](892-targets-of-0-4-0.md) | The targets for disk and the catalog are met; those for ingest CPU and most for tail latency are missed. |
| [940 The mixed traffic on 20 machines](940-twenty-machines.md) | The collapse is gone, but the targets for CPU and latency are missed. |

### Tests, reviews and code structure

| Entry | Outcome |
|---|---|
| [013 Deterministic simulator, and the bugs found](013-simulator.md) | The simulator found nine bugs, three of which could have lost an acknowledged write, and catches all 28 mutations in its test. |
| [080 A history checker without a search over orders](080-history-checker.md) | The checker uses sequence numbers as a witness of the write order, which makes linearizability one pass over a document's requests and needs nothing but REST responses. |
| [081 Injecting faults without root and without the server's help](081-fault-injection.md) | Partitions come from per-node hosts files with a TCP proxy, and disk faults from a Java agent on the JDK's file channel, so the default test command needs no privileges and the server cannot overlook a call site. |
| [082 What the fault suite found](082-fault-suite-findings.md) | No run lost an acknowledged write or returned wrong data; the suite found five bugs in error handling and repair, and two policies that cost availability or needless file copies. |
| [090 Review of the code that the simulator does not run](090-code-review.md) | A model that wrote none of the code read the main sources and reproduced 13 defects, now fixed; three lost data and two ended the process, and a second review reproduced and fixed 11 more. |
| [110 Review of the replication module](110-replication-review.md) | A model that wrote none of the code read `replication` and `controller.state` against the protocol design and found six defects, now fixed; one could lose acknowledged writes and four gave wrong answers. |
| [111 Reaching more states in the simulator](111-simulator-reach.md) | Wider inputs and checks found five more bugs, whereas better fault timing gained little per CPU second on most mutations. |
| [160 Review of the query and fetch code](160-search-review.md) | Three kinds of search could crash a 256 MB node, a scroll could skip a page, and about twenty edge cases were ignored or answered differently; these are fixed. |
| [170 Review of the transport, HTTP and gets](170-transport-and-http-review.md) | The review found an unprotected frame header, get responses outside the memory budget, and tombstones that expired too early. |
| [180 The promises and what checks them](180-promise-coverage.md) | P1 to P7 were covered for gets, simple writes and counts, but most promises of the user docs had never been checked under faults; clients with an exact model now check them. |
| [181 What the second promise check found](181-model-check-findings.md) | It found one loss of data, three wrong answers, a command that hid a failure and an unbounded shutdown, all now fixed, and no violation of P1 to P6. |
| [190 Review of indexing and search](190-review-of-indexing-and-search.md) | A model that wrote none of the code read the changes to search, indexing, REST and the CLI since a8ff2c1, and reproduced and fixed two wrong answers and one disk leak. |
| [250 Review of storage, backup and the operator's commands](250-storage-and-backup-review.md) | A model that wrote none of the code read storage, snapshots, the CLI and the administrative endpoints, and reproduced and fixed two data losses and one wrong answer. |
| [260 Second review of the search code](260-search-review-again.md) | A scroll could lose a whole shard and `search_after` could skip or repeat hits; these and twelve smaller defects are fixed, and expensive searches slow ingest but do not stall it. |
| [280 The third promise list](280-third-promise-list.md) | The document promises were covered, but no recorded client changed the catalog and random faults hit one data node at a time; closing those gaps found the bugs in [281](281-third-promise-check.md). |
| [281 What the third promise check found](281-third-promise-check.md) | It found two losses of data, two wrong answers, one wrong status and two outages, all in the catalog, the controllers or the REST layer and all now fixed. |
| [301 The whole controller in the simulator](301-controller-in-the-simulator.md) | The controller on ports, an ideal log or Raft; what the old model hid; the module grew. |
| [370 Why the differential test missed results that depend on shards](370-what-the-differential-test-missed.md) | Why 6,500 random requests missed shard-dependent results, and what the wider tests found. |
| [390 An independent check of index-wide field types](390-field-type-check.md) | The decision protocol held under faults; a review found five wrong answers, two unrestorable snapshots and a 99 s stall. |
| [392 An independent check of promotion, retention and full disks](392-independent-fault-check.md) | Directed runs under load found six faults that the simulator had not. |
| [394 Checking the new controller, the upgrade and the catalog](394-check-of-the-controller-and-upgrade.md) | An independent check on real processes: two controller outages, a leak of index names, three gaps in filtered aliases. |
| [460 A second reading of changed and waived checks](460-review-of-changed-checks.md) | Other readers judged each changed or waived check, and repaired the weakened ones. |
| [595 A check of sealing and of commits on the shard loop](595-check-of-sealing-and-commits.md) | Only in commit 3c681986. |
| [596 A differential check of the search encodings](596-check-of-search-encodings.md) | The differential tests use shards that are too small for hashed keywords and most templates. |
| [597 Check of pipelines, backup and retention](597-check-of-pipelines-and-backup.md) | The documents of the new API features were followed on a secured cluster of three nodes, before their port to 0.4.0. |
| [860 Package layout, class names, and one table of messages](860-package-layout-and-message-table.md) | Each package has one job, each class name one meaning, and one table declares every message type with its feature level. |
| [870 The time of the test suite](870-test-time.md) | The longest classes start first, and a profile without the longest randomized tests runs in under 7 minutes on two cores. |
| [885 A million seeds for 0.4.0](885-simulator-run-of-0-4-0.md) | Five seeds failed: a forced promotion of a copy that turns out corrupt, and four through defects of the simulator. |
| [888 Independent check of the promises of 0.4.0](888-check-of-promises-in-0-4-0.md) | Recorded faults and an upgrade showed no loss or wrong answer. An abandoned upload can leave blobs in a bucket. |
| [901 Tests that asserted how much happened in a time](901-tests-that-counted-on-time.md) | Fault points, or more rounds of the workload, replace the races. |
| [902 Checks of the first fixes of 0.5.0](902-checks-of-the-first-fixes.md) | Independent tests found regressions in most groups of fixes; what is unverified. |
| [903 Checks of the speed work and the second fixes of 0.5.0](903-checks-of-the-speed-work.md) | Eight bugs were found; what is unverified, and the costs in availability. |
| [950 Two general tests, and the tests that had become weaker](950-general-and-restored-tests.md) | A leak check at the close of each test cluster, a sweep of the limits, and the tests that were made strict again. |
| [951 A differential test of physical states](951-differential-test-of-states.md) | One seeded corpus gives the same answers in seven states, with and without shortcuts. |
| [952 Checks of the speed work, and of the remaining fixes of 0.5.0](952-checks-of-the-remaining-fixes.md) | What the independent tests found, the costs, and what is unverified. |
| [953 Tests without deadlines, and the last expected failures](953-tests-without-deadlines.md) | Tests that no longer depend on deadlines, and the last expected failures. |
| [954 The state of every bug at release 0.5.0](954-state-of-every-bug.md) | Each id as fixed, open or refuted, the costs against 0.4.0, and the last checks. |

## Bugs

### Bugs: replication and recovery

- [A merged operation in a durable void](397-last-sweep-unsynced-slot.md)
- [Shards that did not converge in the last sweep](398-last-sweep-convergence.md)
- [A file copy that needed more than half of the reserve left its shard red](capacity-3-file-copy-needs-most-of-the-reserve.md)
- [The first write to a new index gets 429 for one full disk of three](ci-flood-stage-before-first-term.md)
- [A clone reported a running node's log position as final](clone-1-borrowed-final-position.md)
- [A catch-up restarts without end on a slow link](core-4-catch-up-on-a-slow-link.md)
- [A stalled file copy holds the retention floor without a limit](core-12-stalled-file-copy.md)
- [A failover forgets the window of an interrupted catch-up](core-13-window-lost-at-failover.md)
- [An absent replacement copy was dropped within its retention period](core-14-absent-extra-copy.md)
- [A refused clone replaced the running node's log position record](expiry-3-clone-replaces-position-record.md)
- [An image from a node's last second passes as current](known-1-undetectable-image.md)
- [A node that is resumed from a snapshot with its memory counts as paused](known-2-resumed-with-memory.md)
- [A forced promotion revived a write that the lost history had rolled back](known-23-forced-promotion-revives.md)
- [A corruption report and one old image stop a shard until an operator acts](known-36-read-error-counts-as-lost.md)
- [Without a quorum, some shards stop serving](known-37-without-a-quorum.md)
- [A retried write can end with `outcome unknown` (narrowed)](known-57-unknown-outcome.md)
- [A handoff to a dead replica ended the candidacy of the only surviving copy](leads-2-handoff-to-dead-replica.md)
- [A process on a copied directory evicted the running node](leads-3-cloned-directory.md)
- [A copy that fails while it awaits admission blocks its shard](leads-8-admission-without-quorum.md)
- [A replaced history is deleted for space](leads-9-replaced-history-deleted.md)
- [One last copy kept every shard of a lost node waiting](leads-13-lost-node-refused.md)
- [One search leaves a shard red although a complete copy runs](leads-14-search-ends-eligibility.md)
- [After a power loss, one full disk keeps shards with two intact copies red](leads-15-full-disk-after-power-loss.md)
- [An absent copy was dropped within its retention period](leads-16-absent-copy-unassigned.md)
- [A failed disk was reported as empty](membership-3-failed-disk-as-empty.md)
- [A restart admitted the copies of a full disk](membership-6-restart-on-a-full-disk.md)
- [After one start on an empty mount point, the intact disk is never trusted again](operator-10-empty-mount-point.md)
- [A node deleted the last files of a shard when the quorum returned](rebuild-1-deletion-when-the-quorum-returns.md)
- [An old image was promoted although a follower had heard a later position](rebuild-2-position-on-a-cut-off-follower.md)
- [A new shard stayed red if its only node could not create the files](recovery-2-new-shard-cannot-be-created.md)
- [An old image is promoted while the only controller that heard a later position is unreachable](registration-2-unreachable-witness.md)
- [Without a quorum, a node deleted the last files of a shard](replica-3-detached-copy-deleted-without-quorum.md)
- [Catch-up under ingest exhausts the heap](replication-1-catch-up-exhausts-heap.md)
- [A slow replica receives the live stream until its heap is exhausted](replication-2-slow-replica-exhausts-heap.md)
- [File copies fill a disk permanently](replication-6-file-copy-fills-disk.md)
- [A blocked replica retains history without a limit](replication-8-blocked-replica-retains-history.md)
- [Two short absences end in a file copy](replication-11-consecutive-absences.md)
- [New tombstones expire after a forced promotion](replication-12-tombstones-of-new-history.md)
- [A disk that passes the low watermark without a quorum can lose a shard's last files](resign-3-watermark-passed-during-an-outage.md)
- [A second kill during the registration counted as a reboot](review-1-kill-during-registration.md)
- [A copy kept its old operation in a slot that the primary assigned again](review-3-reused-slot.md)
- [A suspended node served a stale search](runtime-2-suspended-node.md)
- [A clock that was once ahead disabled write retries](runtime-6-clock-ahead.md)
- [A copy whose files could not be released was never rebuilt](shard-1-copy-cannot-be-rebuilt.md)
- [On a node with many processors, a catch-up fell behind the ingest](shard-2-catch-up-window-per-thread.md)
- [Two eligible copies at the flood stage kept history for each other](shard-4-eligible-copies-keep-history.md)
- [An orderly shutdown of a cluster counted as a power loss](shutdown-without-a-quorum.md)
- [A new copy inherits the report of an unassigned one](simulator-inherited-report.md)
- [A file copy onto a disk that is too small repeated without end](space-1-file-copy-too-large.md)
- [An interrupted file copy kept a disk at the flood stage](space-2-interrupted-file-copy.md)
- [A cut-off copy served searches after its index was deleted](stale-3-search-after-deletion.md)
- [A copy that is out of sync at the flood stage never releases its history](storage-2-flood-stage-keeps-history.md)
- [A copy with a file that cannot be opened was never rebuilt](storage-4-unopenable-file-blocks-rebuild.md)
- [A copy at the flood stage released history that another still needed](storage-5-flood-stage-releases-early.md)
- [`promote-stale` opened a recreated copy empty](links-1-stale-promotion-opens-recreated-copy.md)
- [An empty promotion left the shard red during an upgrade](links-2-empty-promotion-fails-in-mixed-cluster.md)
- [After a failover and a rollover, a stored bulk got 503](resend-1-rollover-hides-a-stored-result.md)
- [A force-promoted shard was never archived](segments-7-stale-history-id.md)
- [A point in time returned documents of another history](segments-8-point-in-time-reads-other-history.md)
- [Advice after lost metadata overwrote the newest copy](upgrade-1-promotion-overwrites-newer-copy.md)
- [A forced promotion opened its shard empty](upgrade-8-forced-promotion-opens-empty-shard.md)
- [Nothing bounded what a node held above gaps](open-26-batches-above-a-gap.md)
- [A shard stayed red after an orderly shutdown](upgrade-9-orderly-stop-and-new-address.md)
- [A readable copy could not be forced](seeds-1-readable-copy-cannot-be-forced.md)

### Bugs: failure detection and overload

- [A collapse under overload, without a fault](843-overload-without-a-fault.md)
- [One fast ping cleared a slow link](detector-1-one-fast-ping-clears-a-link.md)
- [Resignations for slow links ended at a slow node](expiry-1-resignations-end-at-a-slow-node.md)
- [An idle primary that is cut off never resigns](history-3-idle-primary-never-resigns.md)
- [One broken link stops a shard at its minimum, under green or yellow health](history-4-broken-link-at-the-minimum.md)
- [A blocked system disk stops a node whose data disk works](jvm-1-blocked-system-disk.md)
- [Under overload, a slow disk or a broken link stalls writes for longer](known-40-overload-delays-removal.md)
- [A primary behind slow links stayed if it detected them one by one](link-1-primary-behind-slow-links-stays.md)
- [A node with a slow disk alternated between absent and live](membership-4-slow-disk-flaps.md)
- [A node with a blocked disk keeps its primaries](replication-3-blocked-disk-prevents-failover.md)
- [A primary resigned to a silent replica and stopped being a candidate](replication-4-resignation-to-silent-replica.md)
- [Jitter around 175 ms on every link removes healthy replicas](resign-2-jitter-removes-replicas.md)
- [A saturated network stops all writes](stress-1-saturated-network.md)
- [A primary that no node could connect to kept its role](failover-1-unreachable-primary-stays-green.md)
- [A restart left shards red on a node that could not connect to its peers](failover-2-primary-on-a-node-without-egress.md)
- [Metadata changes failed across a link that writes bypassed](failover-4-metadata-changes-skip-the-relay.md)
- [A link that dropped only large packets blocked writes](suspects-20-link-drops-large-packets.md)
- [Equally slow links removed replicas and moved primaries](core-3-equally-slow-links.md)
- [A primary that received no large packets removed its only replica](links-3-primary-without-large-packets.md)
- [Faults under overload stalled writes, and a paused node kept returning](open-35-faults-under-overload.md)
- [Healthy copies were removed under load](open-46-healthy-copies-removed.md)
- [A ring of one-way links stopped every shard](links-4-ring-of-one-way-links.md)
- [A cut-off primary kept its role if its eligible copies had restarted](links-6-restarted-copies-behind-a-cut-off-primary.md)
- [A node that answered no HTTP request stayed live and ready](open-24-stalled-http-thread.md)
- [A full relay dropped the frames that its pending writes waited for](relays-1-full-relay-drops-replication.md)
- [With two data nodes, a fault of one made the other unready](relays-2-healthy-node-unready.md)
- [Eleventh-2, eleventh-3: nodes were marked absent for a delay of the controller](eleventh-2-absence-after-a-common-delay.md)
- [A node that received no metadata kept its primaries](history-3-node-without-metadata.md)

### Bugs: storage and the column format

- [A failed creation marked every copy of a node as corrupt](396-last-sweep-deleted-files.md)
- [Sealing expanded repeated text until the heap ran out](643-repeated-text-in-sealing.md)
- [Just after a restart, an erasure was confirmed beside an undeletable former copy](audit-4-erasure-after-restart.md)
- [A damaged `detached` directory prevented a start](audit-5-unreadable-detached-root.md)
- [An I/O error in one copy ends the node at every start](core-2-io-error-at-start.md)
- [A deleted newest log file goes undetected](core-3-newest-log-file-deleted.md)
- [One unreadable sector prevents every start](core-9-bad-sector-at-start.md)
- [Retained history blocks its own compaction if the live data exceeds the free space](core-10-compaction-in-steps.md)
- [Salvage exported the operations of a replaced copy](flow-5-salvage-replays-replaced-copy.md)
- [The id entry of a request with generated ids outlives its documents](flow-8-generated-id-entries-remain.md)
- [A last frame that the disk has zeroed counts as torn](known-5-zeroed-last-frame.md)
- [The salvage of a corrupt only copy lost a block or a batch (narrowed)](known-7-salvage-loses-a-block.md)
- [A log file that a failed copy retains keeps erased sources of other indices](known-50-retained-log-keeps-sources.md)
- [Erasure misses a former holder](operator-3-erasure-on-former-holder.md)
- [Salvage drops a log batch for one bit](operator-5-salvage-drops-log-batch.md)
- [Salvage hides a missing log file](operator-8-salvage-hides-missing-log.md)
- [An erasure was confirmed although a former copy kept the source](quorum-1-erasure-ignores-undeletable-copy.md)
- [A read error in the id index ended a salvage](rebuild-4-salvage-ends-on-a-mapped-read.md)
- [One `_forcemerge` of several shards filled the disks](replica-5-concurrent-compactions-fill-the-disk.md)
- [A salvaged document that updates have grown does not load](replica-6-salvaged-document-above-the-limit.md)
- [Retained history blocks its own compaction](replication-5-history-blocks-compaction.md)
- [Erasure keeps the source of a rejected item](replication-9-erasure-keeps-rejected-source.md)
- [Large superseded versions are not compacted](replication-10-large-versions-not-compacted.md)
- [A start on a full disk exhausts the heap](runtime-7-start-on-full-disk.md)
- [An erased source stayed in a log file that two detached copies retained](shard-3-shared-retained-log.md)
- [A compaction refused to run although its output would fit](shard-5-scattered-deletes.md)
- [An I/O error in `detached/` prevented every start](storage-6-unreadable-detached-directory.md)
- [A force merge reported success on a copy that could lack the delete](storage-7-force-merge-without-barrier.md)
- [Snapshots after an erasure still held the source](tools-1-erased-source-in-later-snapshots.md)
- [The erase procedure passed, or never ended, beside an absent node](tools-7-erasure-beside-absent-node.md)
- [`_forcemerge` ends the node with `OutOfMemoryError`](columns-1-force-merge-exhausts-heap.md)
- [Sealing lists of numbers exhausts the minimum heap](columns-2-sealing-lists-of-numbers.md)
- [A salvage exports damaged sources as intact](columns-3-salvage-exports-damaged-sources.md)
- [A salvage exports wrong ids and reports a repair](columns-4-salvage-exports-wrong-ids.md)
- [A salvage cannot rebuild a sealed batch of rows](columns-5-salvage-loses-ids-of-sealed-rows.md)
- [An erased id stays on disk](columns-7-force-merge-keeps-erased-id.md)
- [Merges that waited for disk space never resumed](disk-1-deferred-merges-never-resume.md)
- [One node near its flood stage failed sorts for the whole cluster](disk-2-searches-refused-with-free-space.md)
- [A forced merge left a node at the flood stage](disk-3-forcemerge-leaves-node-at-flood-stage.md)
- [A flood stage of most of the disk never ended](disk-4-flood-stage-never-ends.md)
- [Ingest filled the disks past the flood stage, and then no index could be deleted](limits-3-full-disks-prevent-deletion.md)
- [One flipped bit lost all ids of a batch that had an id with U+FFFD](resend-2-repair-beside-a-replacement-character.md)
- [One damaged sector cost a salvage up to 32,768 documents](open-4-parity-for-one-sector.md)
- [Deleting indices could stop a node's storage](wal-1-control-file-during-deletions.md)
- [Stored files stayed mapped until writes were refused](limits-5b-stored-files-stay-mapped.md)
- [Temporary files left a node at the flood stage](open-53-temporary-files-start-the-hysteresis.md)
- [A salvage rejected the right repair of unsealed rows](salvage-1-repair-of-unsealed-rows.md)
- [An update of a document with a large array at `@timestamp` ended the node](sixth-1-tree-of-a-timestamp.md)
- [An estimate still changes if the mapping reads a time out of range](sixth-2-time-out-of-range.md)
- [An upgraded node wrote a batch format of level 4 before the finalization](sixth-3-later-format-before-the-finalization.md)
- [A salvage lost a batch with parity to one damaged sector](tools-1-parity-after-a-small-batch.md)
- [Full-log: Deleting an index frees no space on a completely full disk](full-log-deletion-frees-no-space.md)
- [One get kept the history of a deleted index in the heap](history-4-cache-retains-deleted-history.md)
- [A detach that kept failing made a new directory every second](leads-25-repeated-detach.md)
- [The salvage procedure ran the pipelines again](operator-14-salvage-runs-pipelines.md)
- [A misdirected sector made a salvage skip intact batches](operator-15-salvage-trusts-a-misdirected-sector.md)
- [A salvage ran out of the heap that runs the node](operator-16-salvage-exceeds-the-heap.md)

### Bugs: HTTP, transport and the write path

- [Pinned carrier threads](790-pinned-carrier-threads.md)
- [Answers that looked real](answers-1-figures-that-look-real.md)
- [A request ignored what followed a compressed stream](clients-3-bytes-after-compressed-request.md)
- [Seven document requests were answered differently from what they asked](clients-9-document-api.md)
- [A repeated JSON key dropped a clause of a deletion](connectors-1-repeated-json-key.md)
- [`DELETE /INDEX` with a query deleted the index](connectors-3-ignored-body.md)
- [Three statements of the API manual](contradictions-5-to-7-document-api.md)
- [A timed-out part of a bulk overwrote a later item](core-1-deferred-items-overtaken.md)
- [One bulk of updates on a cold disk deposes healthy primaries](core-5-cold-updates-depose-primaries.md)
- [A get through a node with a blocked disk never returned](core-7-local-get-without-timeout.md)
- [Writes through a node with a stalled shard thread ignored their timeout](core-8-writes-on-a-stalled-loop.md)
- [Writes for one stuck shard made healthy shards answer 429](core-11-stuck-shard-takes-all-memory.md)
- [Three malformed deletions were executed](durability-5-malformed-deletions.md)
- [`_mget` got 413 for sources that it did not return](endpoint-2-mget-charged-omitted-sources.md)
- [A pinned bulk waited 3 s per slice for a quorum](expiry-2-pinned-bulk-exceeds-timeout.md)
- [A firewall that forgot idle connections stalled requests](flow-1-idle-connections-dropped.md)
- [Hundreds of TLS handshakes made a node absent](flow-2-tls-handshakes-delay-heartbeats.md)
- [A restart within the process did not wait for an index that was being opened](flow-6-index-lock-across-restart.md)
- [A write to a starting node exceeded its `timeout`](flow-7-join-wait-exceeds-timeout.md)
- [An alias move reordered the items of a bulk](history-1-alias-move-reorders-bulk.md)
- [Accepted requests were answered differently from what they ask](known-25-parameters-without-effect.md)
- [`/metrics` and the allocation reports were outside the memory budget](known-29-uncharged-reports.md)
- [A request to a stopping node can fail (a limit)](known-56-requests-to-a-stopping-node.md)
- [A metadata conflict reached write items as 409](leads-1-metadata-conflict-as-409.md)
- [The retry of a small bulk exhausted the primary's heap](leads-7-retry-loads-foreign-batches.md)
- [`_mget` waited 10 s per 256 ids of a red shard](leads-11-mget-on-red-shard.md)
- [Five smaller wrong answers](leads-12-smaller-wrong-answers.md)
- [Each slice of a bulk through a moved alias waited for the metadata again](rebuild-3-slices-wait-for-a-moved-alias.md)
- [A coordinator that was cut off from one primary failed its writes](relay-1-cut-off-coordinator.md)
- [Each slice of a bulk waited again for `wait_for_active_shards`](replica-1-slices-wait-for-active-shards.md)
- [A write through a moved alias exceeded its `timeout` by 5 s](replica-2-moved-alias-exceeds-timeout.md)
- [An update exhausted the heap of successive primaries](replication-7-update-exhausts-heap.md)
- [Clients that time out and retry during an outage end the surviving node](runtime-3-abandoned-writes.md)
- [A blocked log output stopped a node's shards](runtime-4-blocked-log-output.md)
- [A brief shortage of threads or descriptors disabled part of a node](runtime-5-resource-shortage.md)
- [Abandoned health waits stall the metadata of a node, or end the node](security-3-health-waits.md)
- [A tenant's `_mget` ended the node](security-4-mget-long-name.md)
- [Slow readers got the requests of other clients refused](slow-readers.md)
- [A pinned bulk got 429 for a shard that accepted writes](stale-2-pinned-bulk-refused.md)
- [Pausing one node crashes the coordinator of bulks](stress-2-coordinator-heap.md)
- [An update crashed the primary, and its retry the next](stress-5-update-crashes-primaries.md)
- [Concurrent `_operations` pages ended the node](stress-7-operation-pages.md)
- [Requests of disconnected clients accumulate until the node crashes](stress-10-abandoned-requests.md)
- [Unread `pretty` responses hung the node](stress-11-pretty-responses.md)
- [Concurrent bulks all get 429 on an idle node](stress-13-bulks-starve-each-other.md)
- [Pattern matching occupied shared threads after its client had left](tenant-6-pattern-matching-occupies-threads.md)
- [Three unlisted bounds refused ordinary requests](tenant-8-unlisted-bounds.md)
- [A write at the switch to the archive waited 30 s and got 503](archive-11-write-at-the-archive-switch.md)
- [A resend to an archived index duplicated every line](archive-3-resend-to-an-archive.md)
- [A valid bulk got 500 if its body ended a pooled buffer](columns-6-bulk-at-the-end-of-a-buffer.md)
- [One blocked data stream lost and duplicated the OTLP records of healthy ones](lines-1-blocked-stream-loses-other-records.md)
- [One line that named a missing pipeline stopped the lines behind it](lines-2-missing-pipeline-stops-other-lines.md)
- [A large update got 413 in an index with a pipeline](lines-3-large-update-gets-413.md)
- [A retry overwrote a later write whose key a pipeline had changed](last-1-later-write-overtakes-deferred-write.md)
- [A missing pipeline gave a status that shippers discard](open-7-statuses-that-shippers-discard.md)
- [A held bulk hung once its backing index was archived](record-1-write-pending-at-the-archive-switch.md)
- [The documented function stored lines of a small bulk twice](record-2-mixed-response-of-a-first-attempt.md)
- [One message with NUL characters failed its whole bulk](shippers-1-nul-characters-fail-a-bulk.md)
- [A paused node rejected valid lines with 400](shippers-2-pause-rejects-valid-lines.md)
- [A sliced resend stored lines twice](suspects-10-sliced-resend.md)
- [A pipeline's result for an upsert changed the update of an existing document](suspects-14-pipeline-changes-an-update.md)
- [One OTLP record made the exporter discard all others](suspects-7-one-otlp-record-discards-an-export.md)
- [The documented function stored a bulk twice through an alias](suspects-9-resend-through-a-moved-alias.md)
- [At the shard limit, an OTLP exporter lost and duplicated the records of healthy data streams](last-2-shard-limit-loses-other-records.md)
- [syslog-ng got status 200 for a bulk whose lines were partly refused](last-4-syslog-ng-gets-200-for-refused-lines.md)
- [A node without request memory refused bulks that their clients drop](open-2-held-bulks-without-memory.md)
- [A December date with a weekday was rejected after New Year](reports-3-weekday-after-new-year.md)
- [Grok dropped repeated captures](reports-6-grok-drops-repeated-captures.md)
- [`date` rejected formats with `||`](reports-8-date-ignores-later-alternatives.md)
- [A pipeline of 0.4.0 no longer compiled](second-1-stored-pipeline-stops-compiling.md)
- [A pipeline of 0.4.0 stored other values](second-2-stored-pipeline-stores-other-values.md)
- [A pipeline of 0.4.0 rejected valid lines](second-3-stored-pipeline-rejects-valid-lines.md)
- [Scripts ignored `_index`, and failed on integer keys and `.empty`](shippers-10-script-differs-from-painless.md)
- [A document that did not grow exceeded the limit on growth](shippers-11-unchanged-size-exceeds-limit.md)
- [A template inserted nothing for a dotted key](shippers-12-template-omits-dotted-keys.md)
- [A valid spelling in OTLP JSON failed the whole export](shippers-14-otlp-json-spellings.md)
- [`kv` removed letters, and `split` misread its separator](shippers-7-kv-and-split-misread-patterns.md)
- [Standard grok patterns cut values](shippers-8-grok-patterns-cut-values.md)
- [`UNIX` rejected a double](shippers-9-date-refuses-unix-double.md)
- [A script removed the last element for an absent one](suite-1-script-removes-last-element.md)
- [`dissect` dropped an append key before its plain key](suite-10-dissect-drops-appended-value.md)
- [A script with a circular reference stored null](suite-11-failed-script-stores-null.md)
- [Four responses of the pipeline API differed](suite-12-pipeline-api-responses.md)
- [A condition could not fill its own list](suite-2-condition-rejects-local-collection.md)
- [Listed methods rejected valid documents](suite-3-listed-methods-reject-documents.md)
- [`json` rejected a null or empty field](suite-4-json-rejects-null.md)
- [`kv` took templates as names](suite-5-kv-takes-templates-literally.md)
- [A pipeline's name was empty in templates](suite-6-pipeline-name-is-empty.md)
- [`remove` and `rename` failed despite `ignore_missing`](suite-7-ignore-missing-with-empty-template.md)
- [`require_alias` refused a write that a pipeline sends to an alias](suite-8-require-alias-precedes-pipeline.md)
- [`append` stored duplicate numbers](suite-9-append-stores-duplicate-numbers.md)
- [A pipeline tripled the size of each emoji](suspects-15-pipeline-triples-emoji.md)
- [A conditional did not promote its branches](suspects-16-conditional-without-promotion.md)
- [A tenant took another's memory reserve by naming its index](access-11-foreign-index-takes-reserve.md)
- [Large chunked bulks of the Java client deadlocked on a healthy node](fifth-1-deadlock-of-large-bulks.md)
- [Held bulks still stopped healthy indices](fifth-2-held-bulks-of-unknown-outages.md)
- [After a slow upload, a batch of syslog-ng was stored in part and resent without end](fifth-3-partial-write-after-slow-upload.md)
- [Two unfinished uploads stopped the held clients of all tenants](fifth-4-claims-of-unfinished-uploads.md)
- [A held bulk whose pipeline lacked memory was resent forever](fifth-5-pipeline-without-memory.md)
- [A write that outlasted a stop was logged as an internal error](links-5-write-that-outlasts-a-stop.md)
- [Held bulks of a red index stopped the Java clients of healthy ones](load-2-held-bulks-stop-healthy-indices.md)
- [Compressed held bulks took all write memory](load-3-share-of-held-bulks.md)
- [Under overload, OTLP exports outlasted their exporter's timeout](otlp-1-hold-without-its-waits.md)
- [A script's regular expression overflowed the stack earlier than in 0.4.0](regex-1-stack-of-a-repeated-group.md)
- [Pinned bulks lost the lines of a blocked write index](senders-1-blocked-write-index-of-a-pinned-bulk.md)
- [Grok took exponential time on a syslog line with a long host name](senders-2-exponential-syslog-pattern.md)
- [A held bulk passed one line per second through its pipeline](senders-3-pipeline-of-a-held-bulk.md)
- [Winston with compression was not held](senders-4-compressed-winston.md)
- [Slow readers of failed bulks got valid writes refused](slow-readers-2-failed-bulks.md)
- [A long index name blocked the HTTP event loops](third-3-long-name-blocks-event-loop.md)
- [The `date` processor took a late Indian line for Israeli time (partly fixed)](zones-1-late-line-takes-another-zone.md)
- [The format `z` refused zone names that 0.4.0 accepted](zones-2-zone-names-refused.md)
- [Waiting bulks deadlock after a short outage](eighth-1-deadlock-after-an-outage.md)
- [A recovered index waits for the outage of another](eighth-2-recovered-index-waits.md)
- [Uploads that an outage interrupts keep the whole budget](eighth-3-interrupted-uploads-keep-the-budget.md)
- [Winston duplicates and loses lines of a bulk that never fits](eighth-4-oversized-winston-bulk.md)
- [A script that set a version had no effect](connectors-1-script-sets-a-version.md)
- [`user_agent` dropped the fourth component of a version](connectors-15-fourth-component-of-an-agent-version.md)
- [`instanceof Long` was false after a conversion to `long`](connectors-2-instanceof-long.md)
- [Documents of tiny nested objects ended a node in a pipeline](connectors-8-trees-of-nested-objects.md)
- [A `filter_path` of 2,000 patterns could take a minute](filter-1-many-patterns.md)
- [A write that followed a rollover got its timeout again](history-2-timeout-after-a-redirect.md)
- [A held bulk with a redirecting pipeline stopped at its conflicts](ninth-1-held-bulk-stops-at-its-conflicts.md)
- [The pipelines of a red index stopped the held bulks of healthy ones](ninth-2-pipelines-of-a-red-index.md)
- [One slow upload stopped all large held bulks](ninth-3-slow-upload-keeps-the-turn.md)
- [A final pipeline that removed fields kept their memory](ninth-4-shrinking-final-pipeline.md)
- [A compressed bulk got 413 at a size that was accepted uncompressed](ninth-5-compressed-bulk-gets-413.md)
- [A node's own pause counted against clients that read a large response](pause-1-unread-responses.md)
- [A refused attempt used up the rate limit](rate-1-refused-attempt-is-charged.md)
- [A document that never fitted its pipeline got 429 for ever](tenth-1-document-that-never-fits.md)
- [Twelfth-1, twelfth-4: slow uploads to one index took all memory of held bulks](twelfth-1-slow-uploads-of-one-index.md)
- [Bulks that started with a line for a read-only index deadlocked](twelfth-2-blocked-bulks-wait-for-each-other.md)
- [Lines that a write block refused ended the rest of their bulk](twelfth-3-outputs-of-blocked-lines.md)
- [Twelfth-5, thirteenth-3: a line that fits its pipeline only without its bulk is refused](twelfth-5-line-that-fits-only-alone.md)
- [A long line got 400 because of the lines before it](twelfth-6-long-line-after-outputs.md)
- [A paused upload stopped the held bulks of its index](fourteenth-1-paused-upload-stops-its-index.md)
- [The fix of twelfth-6 missed the longest lines](fourteenth-2-longer-line-after-outputs.md)

### Bugs: search index and mappings

- [Past the field limit, `operator: and` on all fields matches terms of different paths](analyzer-3-terms-of-different-untyped-paths.md)
- [Past the field limit, a query on all fields requires a stop word](analyzer-4-stop-word-on-all-fields.md)
- [Past the field limit, a keyword above `ignore_above` was omitted from its multi-fields](analyzer-5-multi-fields-of-an-ignored-value.md)
- [Past the field limit, a query on all fields compares an integer beyond 64 bits as text](analyzer-6-huge-integer-on-all-fields.md)
- [Long date formats exhausted the heap, again after a restart](audit-6-compiled-patterns.md)
- [Past the field limit, queries on all fields ignored a template's normalizer and null_value](capacity-1-normalizer-on-all-fields.md)
- [Past the field limit, a query on all fields ignored a template's analyzer and date format](capacity-4-template-analyzer-on-all-fields.md)
- [Past the field limit, a date on all fields matched its whole year](durability-6-all-fields-past-the-limit.md)
- [A repeated PUT _mapping got 400 after a later document](field-1-restated-scalar-with-members.md)
- [A copy did not find values that its latest mapping excludes](field-7-copy-uses-latest-mapping.md)
- [One document under a large dynamic template crashed a node](flow-9-large-dynamic-template.md)
- [Paths past the field limit matched wrongly](indexing-1-paths-past-the-limit.md)
- [A delegated segment hid a new field](indexing-3-delegated-segment.md)
- [One acknowledged document ended every copy's node](indexing-4-wide-document.md)
- [The distinct dynamic fields of many indices exhausted the heap](indexing-5-fields-of-many-indices.md)
- [A field name occupied the indexing threads](indexing-6-template-backtracking.md)
- [Wrong answers after changes of the mapping or the field limit](indexing-7-mapping-and-limit-changes.md)
- [A damaged search page was served](indexing-8-damaged-page.md)
- [Two kinds of damage caused no rebuild](indexing-9-damage-without-rebuild.md)
- [Sums omitted numbers after a loss of metadata](indexing-11-lost-type-returns-as-variant.md)
- [Searches on _ignored and copy targets missed undecided values](indexing-12-ignored-without-quorum.md)
- [A write that raced with a mapping update was unsearchable](indexing-13-write-races-with-mapping.md)
- [Any item of a bulk to several shards can decide a dynamic type (not a bug)](known-18-type-within-a-bulk.md)
- [Field scans exhausted the heap](known-30-memory-of-one-document.md)
- [`_field_caps` is slow over many unindexed indices](known-38-field-capabilities-of-many-indices.md)
- [Deleting indices made searches of other indices fail for a while](mapping-1-reindexing-after-metadata-limit.md)
- [Past the field limit, integers beyond 64 bits were compared as text](numeric-1-untyped-integers-beyond-64-bits.md)
- [A mapping update that a recovery had undone could not be repeated](procedure-7-lost-mapping-update.md)
- [A mapping update stopped indexing a path that also has members](query-1-scalar-beside-members.md)
- [PUT _mapping refused another spelling of a parameter](request-1-restated-default.md)
- [An unchanged PUT _mapping stopped the indexing of some values](request-3-restated-mapping.md)
- [A field alias to a dynamic field was refused](request-5-alias-of-dynamic-field.md)
- [Past the field limit, a query for 7 matched and deleted "-7"](request-6-token-of-negative-number.md)
- [An untyped text with the `keyword` analyzer made its shard unsearchable](scan-1-keyword-analyzer-on-an-untyped-path.md)
- [Past the field limit, a template's `position_increment_gap` is ignored](scan-2-position-gap-of-an-untyped-path.md)
- [A text variant hid the error of a range](search-1-invalid-date-bound.md)
- [One unfit value removed all matches of a variant](search-2-mixed-terms-list.md)
- [Date queries matched the tokens of a text variant](search-4-date-matches-text-tokens.md)
- [A large integer became a float](search-7-large-integer-became-float.md)
- [A date in a second detection format became text](search-8-second-date-format.md)
- [Dates were indexed at a wrong instant](search-12-wrong-instants.md)
- ["7d" was indexed as 7](search-17-suffixed-string.md)
- [A restated field with a flattened variant became explicit](search-19-restated-field-with-flattened-variant.md)
- [Mapping updates crashed a node, also at each restart](stress-3-mapping-updates-exhaust-heap.md)
- [A field name stopped all indexing](stress-6-template-backtracking.md)
- [The dynamic fields of many indices crashed the node](stress-9-fields-of-many-indices.md)
- [Templates, or one mapping, crashed a node](stress-12-parsed-metadata-exhausts-heap.md)
- [Long names in settings, mappings and queries crashed a node](tenant-4-long-setting-names.md)
- [`match` missed a padded number in a text variant](tools-11-padded-number.md)
- [Numeric strings in the text variant of a typed path matched wrongly](variant-2-numeric-strings-in-variants.md)
- [Past the field limit, a date in a template's format matched 1970 on all fields](version-4-template-format-on-all-fields.md)
- [A telephone number was detected as a date](version-6-telephone-number-as-date.md)
- [One small document crashed every node with a copy](access-1-token-length-crashes-every-copy.md)
- [A pattern of 27 characters crashed a node](access-2-nested-repetition-exhausts-heap.md)
- [A few searches for different words exhausted the heap](limits-1-postings-of-tails.md)
- [Searching an index of large documents exhausted the heap](limits-4-large-documents-in-tails.md)
- [Fewer than 5,000 active shards used up the memory mappings](limits-5-segments-exhaust-mappings.md)
- [One mixed array failed searches and merges](queries-3-several-scalars-at-a-hashed-path.md)
- [A map attribute made dotted numbers keywords](reports-1-map-attribute-makes-numbers-keywords.md)
- [ES|QL did not know the short name of a map's key](reports-7-esql-omits-short-name-of-map-key.md)
- [A rebuilt index counted deleted documents](segments-2-rebuild-from-parts-of-uncompacted-replicas.md)
- [One aggregation filled the disk, and writes stayed refused](segments-3-restored-terms-fill-the-disk.md)
- [A resource's map hid a record attribute from its short name](suspects-11-resource-map-hides-record-attribute.md)
- [Writing texts of distinct tokens exhausted the heap](views-1-memory-of-writing-a-text.md)
- [An ignored string matches in a segment of 0.4.0 (open)](views-2-ignored-string-in-an-old-segment.md)
- [A line whose timestamp had no single reading matched no time range](open-12-timestamps-without-a-single-reading.md)
- [Zone abbreviations gave wrong instants](reports-2-zone-abbreviations.md)
- [Two documents of one tenant stopped the searches of another](access-6-slow-analyzer-holds-indexing-threads.md)
- [An update or a restore changed an estimated timestamp](estimates-1-estimated-timestamp-changes.md)
- [A line with an object as its timestamp matched no time range](estimates-2-object-as-timestamp.md)
- [Verified pages make lookups in a large dictionary slower](fourth-1-lookups-in-verified-pages.md)
- [Deleting many shards paused writes](loops-1-unmapping-on-the-shard-loop.md)
- [The first search after a flood waits for the whole backlog](loops-2-first-search-after-a-flood.md)
- [A force-promoted copy rebuilt its search index at the next restart](loops-3-force-promoted-index-is-rebuilt.md)
- [Merges and appends to tails were outside the indexing memory](open-27-merges-and-appends-outside-the-budget.md)
- [Each version of a tail took heap that no budget counted](open-28-versions-of-a-tail.md)
- [Open scrolls exhausted the heap of an index that got overwrites](segments-4-scrolls-retain-deletions.md)
- [A point in time exhausted the heap after its copy had moved](segments-5-restored-terms-after-a-move.md)
- [A segment that was truncated during a search aborted the JVM](segments-6-truncation-aborts-the-process.md)
- [`PUT _mapping` with `_restored_fields` conflicted with itself](streams-13-listed-fields-conflict.md)
- [A search returned a wrong sum while a page of its index was overwritten](suspects-13-damage-during-a-search.md)
- [A long `char_group` made its index unsearchable](suspects-25-long-char-group.md)
- [A shard with a slow pattern was never indexed beside other ingest](third-4-slow-shard-never-indexed.md)
- [A document with only `@timestamp.x` has no time (no bug)](connectors-13-dotted-key-is-no-timestamp.md)
- [With client ids of 23 characters, some estimated timestamps were centuries off](connectors-3-time-of-an-id-that-looks-generated.md)
- [ES|QL missed a long message after 1,000 ignored values](connectors-5-limit-of-ignored-values.md)
- [An OTLP attribute whose first double was NaN became a keyword](connectors-6-otlp-nan-decides-the-type.md)
- [An object as `@timestamp` was unmarked after 1,000 ignored values](tenth-2-unmarked-timestamp-object.md)

### Bugs: queries and aggregations

- [`<nil>` matched and deleted every document on a list of fields](audit-1-comparison-on-a-field-list.md)
- [Six wrong answers on mixed or coerced values](connectors-7-mixed-values.md)
- [An empty query string matched and deleted documents with a false boolean](durability-1-empty-string-matches-false.md)
- [A match of several numbers omitted them once the field had a string](durability-2-words-on-a-numeric-field.md)
- [`_delete_by_query` ended half done with 404 when one of its indices was deleted](durability-3-delete-by-query-404.md)
- [`missing`, `include` and `exclude` were clamped to an integer type](field-3-clamped-parameters.md)
- [Three faults of query_string on all fields](field-4-query-string-on-all-fields.md)
- [Matches changed although no live document had](field-6-deleted-values-decide-kinds.md)
- [One integer from 2^63 made `search_after` skip documents](flow-3-sort-rounds-numeric-variants.md)
- [`range` ignored `include_lower` after `gte`](flow-4-range-key-order.md)
- [A relocation ended a scroll or point in time](history-2-relocation-ends-scroll.md)
- [A scroll got 404 while its node was paused](history-6-scroll-of-paused-node.md)
- [A point in time returned other documents after a file copy](indexing-2-view-across-file-copy.md)
- [One integer from 2^63 made aggregations round a whole field](known-19-aggregations-round-integers.md)
- [`cardinality` counted -0.0 and 0.0 once](known-26-zeros-and-float-bounds.md)
- [A deletion by query across a file copy deleted other documents](leads-4-deletion-across-file-copy.md)
- [A search through an alias returned nothing while its indices were replaced](leads-18-replaced-indices.md)
- [A retry with the first scroll id skipped the last page](leads-19-scroll-retry-with-first-id.md)
- [Bucket scripts refused `Math.PI` and `Math.E`](numeric-3-constants-of-math.md)
- [A phrase that starts with a stop word got 500](phrase-leading-stop-word.md)
- [A negative number in an array hid a document](query-2-negative-number-hides-token.md)
- [Highlighting a value with very many matches got 429](query-4-highlight-with-many-matches.md)
- [A query for the empty id got 500](replication-13-empty-id-query.md)
- [One index hid the range error of another](search-3-error-hidden-by-other-index.md)
- [A date histogram looped forever](search-5-date-histogram-overflow.md)
- [A date histogram merged the buckets of an unsigned_long](search-9-unsigned-date-histogram.md)
- [Pipeline aggregations returned wrong values](search-10-pipeline-values.md)
- [YYYY was printed as the week-based year](search-11-week-based-year.md)
- [Composite pages over addresses and keywords](search-13-composite-ip-keyword.md)
- [An alias filter was parsed on other indices](search-14-alias-filter-of-other-index.md)
- [Fields and highlights omitted values](search-15-hit-fields.md)
- [Two searches got status 500](search-16-status-500.md)
- [Buckets differed from OpenSearch at unusual transitions](search-18-buckets-at-transitions.md)
- [A relocation ended a scroll until the upgrade was finalized](search-20-scroll-before-finalization.md)
- [A scroll or point in time ended without a restart](search-21-lost-search-context.md)
- [One key took all scrolls and points in time](search-22-one-key-takes-all-contexts.md)
- [Smaller wrong answers](search-leads.md)
- [A match omitted numbers that no whitespace separates](selection-5-separators-between-numbers.md)
- [Bucket scripts refused `Math.round`](shipper-4-missing-math-functions.md)
- [One small search exhausted the heap](stress-4-uncharged-search-memory.md)
- [Open scrolls and points in time exhausted the heap](stress-8-contexts-exhaust-heap.md)
- [A stop word made a query on all fields depend on the number of shards](successor-1-stop-word-by-shard.md)
- [Counts through filtered aliases crashed a node](tenant-5-alias-filters-not-charged.md)
- [A query string for `<nil>` matched and deleted every document](variant-1-word-in-angle-brackets.md)
- [A range on all fields of a wide index got 429](variant-3-range-on-wide-shards.md)
- [`REPLACE` or `GROK` with many groups crashed a node](access-3-regex-groups-exhaust-heap.md)
- [A short page of a tail had `has_more`](core-4-short-tail-page-has-more.md)
- [One `DISSECT` request ended a node](piped-1-dissect-separator-exhausts-heap.md)
- [A result was cut at 10,000 rows without a warning](piped-4-result-cut-without-warning.md)
- [A scroll omitted hits after a compaction](queries-1-scores-changed-within-a-view.md)
- [A scroll and a point in time repeated hits after a compaction](queries-2-completions-changed-within-a-view.md)
- [A leading wildcard used the trigrams of another field](senders-1-trigrams-of-another-field.md)
- [After a coordinator's crash, the other nodes refused searches for five minutes](limits-2-dead-coordinator-holds-search-memory.md)
- [A date outside 1677 to 2262 was replaced beside `date_nanos`](piped-10-date-is-clamped.md)
- [A repeated key multiplied the aggregates](piped-11-repeated-key-multiplies-aggregates.md)
- [Four functions differed from Elasticsearch](piped-12-four-functions-differ.md)
- [One unreadable time blocked the tail of a pattern](piped-13-text-time-blocks-tail.md)
- [One integer from 2^63 on rounded all 64-bit ids](piped-5-64-bit-integers-are-rounded.md)
- [One index at its field limit failed `FROM app-*`](piped-7-field-past-limit-fails-from.md)
- [`SORT` tied null with the bound of a type](piped-8-sort-ties-null-with-bound.md)
- [`WHERE` and `BY` saw other values than a text column showed](piped-9-text-is-read-from-wrong-keyword.md)
- [Prefix and wildcard terms skipped a `pattern_replace` char filter](queries-5-wildcard-skips-char-filter.md)
- [A seeded `random_sampler` changed when another index became idle](queries-6-seeded-sample-changes.md)
- [Scrolls on append-only logs got a 429 that the manual did not name](fourth-3-scrolls-on-tails.md)
- [A search of an open point in time got 404 after its coordinator was paused](load-1-point-in-time-after-a-pause.md)
- [A point in time failed although another copy had its sources](open-48-view-of-a-failed-copy.md)
- [A full search queue failed a search that an idle copy could serve](open-55-full-search-queue.md)
- [Short queries ignored the time limit](piped-2-short-queries-ignore-time-limit.md)
- [`auto_date_histogram` was refused on several segments](queries-4-auto-date-histogram-on-several-segments.md)
- [ES|QL returned other first rows for a sort by a double with -0.0](states-1-negative-zero-in-esql-sorts.md)
- [`IN (?list)` matches nothing for an array (no bug)](connectors-10-array-parameter-in-a-list.md)
- [`STATS f(?) BY f(?)` used the key's parameter twice](connectors-11-call-matched-a-key-by-its-text.md)
- [TSV does not escape a backslash (no bug)](connectors-12-backslash-in-tsv.md)
- [The Java client could not parse a `random_sampler`](connectors-14-typed-key-of-random-sampler.md)
- [The Java client truncated the keys of `rare_terms`](connectors-7-rare-decimals.md)
- [The key `message.keyword` broke ES|QL conditions on `message` (partly fixed)](connectors-9-key-with-the-name-of-a-multi-field.md)
- [Hidden-key: a map's key was null in ES|QL if a number had its name (partly fixed)](hidden-key-map-key-is-null-in-esql.md)
- [Rounded-ids: ES|QL rounds 64-bit ids beside decimals (open)](rounded-ids-no-type-holds-both.md)

### Bugs: controllers

- [A full disk erased the controllers](222-full-controller-disk.md)
- [After a power loss, the controllers waited for a removed one](backup-6-removed-controller.md)
- [A spare controller never became a voter](backup-15-spare-controller.md)
- [Replacing a lost controller ended the quorum](controller-5-voter-addition.md)
- [Each elected controller ran out of memory](controller-6-metadata-fan-out.md)
- [Only one node could reach a name that was reused at a new address](controller-9-reused-name.md)
- [A controller that did not vote counted toward the quorum](controller-11-nonvoting-controller.md)
- [A spare controller never became a voter](controller-12-spare-controller.md)
- [A node that missed `recover-metadata` blocked every election](controller-13-stale-witness.md)
- [A disk from before `recover-metadata` stopped the recovered cluster](controller-14-disk-from-before-recovery.md)
- [A voter removal got 400 but took effect](controller-15-repeated-voter-change.md)
- [A cut-off node gave definite answers from old metadata](history-5-answers-from-old-metadata.md)
- [A restored controller can roll the metadata back unnoticed](known-3-undetected-rollback.md)
- [One lost and one rebooted controller of three leave no quorum](known-34-lost-and-rebooted-controller.md)
- [A corrupt vote on most controllers can need `recover-metadata`](known-35-corrupt-vote.md)
- [A sole voter exited because its new peers had a wrong `cluster.name`](membership-1-peers-with-another-name.md)
- [A controller on another cluster's directory overwrote all Raft logs](operator-1-foreign-directory.md)
- [A controller that did not vote counted toward the quorum](operator-2-nonvoting-controller.md)
- [One start without `cluster.controllers` made a permanent sole voter](operator-6-sole-voter.md)
- [Three configured controllers ran with one voter](operator-12-single-voter.md)
- [Replacing a lost controller after a recent snapshot ended the quorum](procedure-3-reopening-during-catch-up.md)
- [A restart of a lost controller's replacement ended the quorum](procedure-5-restart-during-catch-up.md)
- [An abandoned `recover-metadata` ran at a later change of the leader](quorum-2-abandoned-recovery.md)
- [A clone that spelled the controllers' addresses differently was not detected](recovery-1-clone-with-other-addresses.md)
- [A controller's restart just after `recover-metadata` skipped the recovery](recovery-3-restart-skips-recovery.md)
- [A controller discarded an intact log after a recovery](simulator-3-discarded-intact-log.md)
- [An erased controller was elected by the votes for its earlier process](simulator-950492100-vote-for-an-earlier-process.md)
- [A Raft follower never catches up](simulator-follower-past-the-snapshot.md)
- [A sole voter ended healthy controllers](tools-4-sole-voter-ends-nodes.md)
- [The controllers had no quorum above a round trip of 500 ms](core-1-no-quorum-on-slow-links.md)

### Bugs: allocation and restarts

- [An index that was created through a node without the data role got replicas on a single data node](audit-8-replicas-through-a-joined-node.md)
- [One unreadable sector kept every new index off its node](control-2-one-failed-copy.md)
- [A move left the copy on its source](controller-16-move-kept-source.md)
- [`safe_to_stop` counted a controller with a blocked disk](core-6-blocked-controller.md)
- [A relocation never ended if its broken link was attributed to the primary's node](detector-3-relocation-behind-a-broken-link.md)
- [A retried drain undid its cancellation](detector-4-retried-drain.md)
- [A cancelled drain left an index with fewer replicas](drain-1-cancelled-drain-drops-replica.md)
- [The allocator treated a node with a failed disk as healthy](history-7-failed-disk.md)
- [A node without the data role gave a single node's new indices replicas](membership-2-node-without-data.md)
- [`auto_expand_replicas: 0-all` blocked a drain](membership-7-expanded-replicas-block-drain.md)
- [With one failed disk, a drain never ended](operator-4-drain-with-failed-disk.md)
- [A relocation whose target reached the flood stage never ended](partition-1-relocation-to-a-full-disk.md)
- [`drain` gave up on an index with `auto_expand_replicas: 0-all`](partition-2-drain-gives-up-on-expanded-replicas.md)
- [A broken link that was attributed to the primary's node left a shard red](partition-3-link-attributed-to-the-primary.md)
- [`safe_to_stop` counted two controllers that could not reach each other](partition-5-safe-to-stop-ignores-follower-links.md)
- [`safe_to_stop` was wrong at either end of a broken link](placement-1-safe-to-stop-at-a-broken-link.md)
- [The extra copy of a red shard was placed behind a second broken link](placement-2-extra-copy-behind-a-broken-link.md)
- [A file copy that briefly needed the flood-stage reserve repeated without end](placement-3-file-copy-needs-the-reserve.md)
- [`drain` reported no target while the copies were being rebuilt](procedure-2-drain-of-stopped-node.md)
- [A drain alternates between two targets that the primary cannot reach](registration-1-drain-alternates.md)
- [A replacement went to the rack of a restarting copy](scale-1-rack-of-restarting-copy.md)
- [A drain during a restart dropped healthy copies of other nodes](scale-2-drain-during-restart.md)
- [An index that was created through a joined node during a restart was red](selection-4-replicas-after-a-restart.md)
- [Indices got no replicas after nodes had joined a single node](tools-2-grown-cluster-without-replicas.md)
- [`safe_to_stop` missed a link that connects in one direction](eleventh-1-one-way-link-in-safe-to-stop.md)
- [`safe_to_stop` approved a primary whose two replicas could not reach each other](history-1-safe-to-stop-ignores-the-link-of-replicas.md)
- [`safe_to_stop` counted a node without a route as ready](leads-24-safe-to-stop-counts-a-cut-off-node.md)

### Bugs: catalog, lifecycle and tenants

- [At the shard limit, shippers discarded the lines for a new index](capacity-limit-drops-lines.md)
- [One removed node confirmed a deletion for its whole in-sync set](catalog-1-removed-node-confirms-deletion.md)
- [The clocks of half of the nodes deleted new indices](clock-1-two-wrong-clocks.md)
- [An excluded alias dropped indices that the pattern selected](connectors-4-excluded-alias.md)
- [A null setting did not override a template, whose policy then deleted the index](connectors-9-null-setting-ignored.md)
- [An alias move that added before it removed dropped the alias](connectors-10-moved-alias-dropped.md)
- [Large index settings exhausted the controllers' heap](connectors-11-large-settings.md)
- [Above the metadata limit, concurrent deletions got 400](control-3-deletion-refused-above-limit.md)
- [An alias removal ignored an excluded index](control-4-alias-removal-ignores-exclusion.md)
- [A lifecycle deletion committed after a change that forbade it](controller-1-deletion-after-policy-change.md)
- [One wrong clock deleted a new index](controller-2-one-clock-deletes.md)
- [An alias took the name of an unconfirmed deletion](controller-3-alias-takes-deleted-name.md)
- [Accepted lifecycle input deleted an index that the user meant to keep](controller-4-lifecycle-input.md)
- [Accepted index creations exhausted the controllers' heap](controller-7-metadata-exhausts-heap.md)
- [A rollover adopted the new index of another alias](controller-8-rollover-adopts-foreign-successor.md)
- [Concurrent catalog changes were not serializable](controller-10-catalog-not-serializable.md)
- [Catalog requests had silently different results](controller-17-silently-different-results.md)
- [A copy that had left the in-sync set confirmed a deletion](controller-18-deletion-confirmed-by-former-copy.md)
- [`*` reached a hidden index through its alias](durability-4-hidden-index-through-an-alias.md)
- [Without a quorum, a partial search or a listing could omit an index](known-22-unconfirmed-patterns.md)
- [An excluded pattern ignored a filtered alias](request-4-excluded-pattern-ignores-filtered-alias.md)
- [A rollover used an index with a replaced policy and mapping](retention-1-rollover-to-an-outdated-index.md)
- [Date math in an index name selected another week](search-6-index-date-math-week.md)
- [A create through a moved alias got 409 from the former index](simulator-950744925-conflict-through-a-moved-alias.md)
- [One killed node blocked all catalog changes for minutes](tenant-1-waiters-of-a-killed-node.md)
- [A policy rolled over an index that it did not manage](tenant-7-rollover-under-outdated-policy.md)
- [A policy that keeps its archives deleted an index that it never archived](archive-1-policy-deletes-unarchived-index.md)
- [`wait_for_snapshot` deleted an index whose latest writes were in no snapshot](archive-2-snapshot-lacks-last-writes.md)
- [An index that was added to a data stream and removed again was deleted by the stream's policy](deletion-2-removed-index-keeps-inherited-policy.md)
- [A restore selected an index by a data stream to which it did not belong](streams-11-restore-selects-by-former-stream.md)
- [An added backing index never expired in a stream with a policy](streams-12-added-index-never-expires.md)
- [Lines for a data stream got 201 in an index that was removed from it](streams-2-write-to-removed-backing-index.md)
- [Pausing a retention deleted the earlier indices of its stream](streams-3-paused-retention-revives-policy.md)
- [A template for plain indices took over existing data streams](streams-4-plain-template-takes-over-stream.md)
- [A line during a large restore replaced the retention of its stream](streams-5-write-during-restore-replaces-retention.md)
- [A cut-off node wrote to a backing index that was then deleted](suspects-1-stale-node-writes-to-expiring-index.md)
- [`"lifecycle": null` kept the retention of a component template](suspects-2-null-lifecycle-ignored.md)
- [The retention of a stream deleted an archive that its policy was to keep](suspects-3-retention-deletes-kept-archive.md)
- [One clock that was ahead made `wait_for_snapshot` delete writes that were in no snapshot](tooling-2-snapshot-clock-permits-deletion.md)
- [A cut-off node reported stale usage as exact](failover-3-stale-usage.md)
- [After a failover and the rollover of an alias, a stored bulk got 503](last-3-alias-rollover-hides-a-stored-result.md)
- [A template with an alias that no index could get was accepted](streams-7-template-alias-rejects-lines.md)
- [Updates stored hundreds of times the rate limit](access-10-updates-bypass-rate-limit.md)
- [Generated ids got 429 below the rate limit](failover-5-generated-ids-refused-below-rate-limit.md)
- [Late lines expired early if the node of a rollover stopped](rollover-node-stops-before-its-confirmation.md)
- [A missing snapshot policy leaves no write block](leads-21-fence-without-a-snapshot-policy.md)
- [The rollover of an index without a policy stayed unconfirmed](leads-23-unconfirmed-rollover-without-a-policy.md)
- [A policy deleted an index by a retention that a lost change had extended](operator-3-deletion-after-metadata-loss.md)
- [An automatic recovery of metadata loses a longer retention, and the index is deleted (open)](thirteenth-2-deletion-after-automatic-recovery.md)

### Bugs: snapshots and archives

- [The oldest restored index became the write index](analyzer-2-oldest-restored-index-takes-writes.md)
- [A snapshot on a node without the mount reported SUCCESS](backup-1-unmounted-repository.md)
- [An interrupted restore of several indices could not be repeated](backup-2-repeated-restore.md)
- [A hung repository mount stopped unrelated requests](backup-3-hung-repository.md)
- [A search after a restore returned part of the documents](backup-4-partial-search-after-restore.md)
- [A snapshot omitted indices that its pattern named](backup-5-snapshot-selection.md)
- [A snapshot with over 4 MiB of templates or fields could not be restored](backup-7-large-restore.md)
- [A stale restore task revived deleted documents](backup-8-stale-restore-task.md)
- [One wrong clock during a restore made a policy delete the index early](backup-9-restore-under-wrong-clock.md)
- [A snapshot was deleted during its restore](backup-11-deletion-during-restore.md)
- [One failed or damaged snapshot disabled its repository](backup-12-bad-snapshot.md)
- [A repeated restore applied its aliases again](backup-13-repeated-aliases.md)
- [A restore dropped settings that decide behavior](backup-14-restored-settings.md)
- [An interrupted restore stayed blocked under green health](backup-17-interrupted-restore.md)
- [A recreated data stream could not be restored](backup-18-recreated-data-stream.md)
- [The fields of a restored index exhausted the heap](catalog-2-mapping-of-overfilled-index.md)
- [Restoring an earlier index with a longer name took the write index from its alias](clock-2-generation-by-name-length.md)
- [Restoring generations in the order 2, 1, 3 leaves generation 2 as the write index](clock-3-restore-order.md)
- [A cluster could not restore its own snapshot](endpoint-3-restore-exceeds-metadata-limit.md)
- [A snapshot succeeded without an index that it named](known-8-success-without-named-index.md)
- [Nothing checked that a repository shares its file locks](known-9-locks-not-shared.md)
- [A restore indexed under the latest mapping](known-27-restore-uses-latest-mapping.md)
- [A stale restore task revived erased documents with default settings](leads-6-stale-restore-with-defaults.md)
- [A hung mount on one data node kept the repository locked](leads-10-hung-mount-of-data-node.md)
- [Before the finalization, an interrupted restore could not be repeated](maintenance-2-restore-before-finalization.md)
- [A restore brought features of level 3 into a cluster at level 2](ports-1-restore-before-the-finalization.md)
- [A restore changed the retention of a data stream](ports-2-retention-after-a-restore.md)
- [A restore let the policy delete the newest writes of a data stream](procedure-1-restore-replaces-write-index.md)
- [A restore ignored a pattern for the name of a data stream](procedure-6-rename-ignores-data-stream.md)
- [A snapshot failed while a search index was rebuilt](procedure-8-snapshot-during-rebuild.md)
- [A delayed restore reverted a mapping update](repository-1-delayed-restore-reverts-a-mapping.md)
- [A snapshot omitted a pattern after a space](repository-2-spaces-in-index-lists.md)
- [A request through a symbolic link released the lock of a restore](retention-2-lock-through-a-link.md)
- [The erase procedure kept a snapshot with the document](retention-3-erasure-misses-a-running-snapshot.md)
- [A restore took the write index from a rollover alias](retention-4-restore-takes-the-write-index.md)
- [A resent restore got 400 although it was complete](retention-5-resent-restore.md)
- [Two orderly restarts failed a snapshot](retention-7-restarts-during-a-snapshot.md)
- [An interrupted deletion left the data of a snapshot](retention-8-interrupted-snapshot-deletion.md)
- [A restored template took over a live data stream](retention-9-restored-template-detaches-a-stream.md)
- [A restart within the process kept the repository locked](runtime-1-restart-keeps-repository-lock.md)
- [A node without a quorum deleted a snapshot of an unregistered repository](stale-1-snapshot-deleted-by-old-metadata.md)
- [A restore stores `index.lifecycle.skip` below feature level 2](template-3-restore-stores-skip.md)
- [A restore of many indices exhausted the heap](tools-8-restore-progress-memory.md)
- [A refused restore left blocked indices in a live alias](tools-10-refused-restore-leaves-indices.md)
- [An index that was restored at feature level 1 changed its answers in its next copy](version-1-copy-of-a-restored-index.md)
- [An abandoned upload left its blobs in the bucket](archive-10-abandoned-blobs.md)
- [A deleted mount kept its archive from expiring](archive-12-deleted-mount-keeps-pin.md)
- [A retryable 409 failed a snapshot](archive-13-conditional-conflict.md)
- [An index was released to an archive that the moved repository lacked](archive-4-move-lacks-archive.md)
- [A paused deletion removed a later snapshot of the same name](archive-5-paused-deletion.md)
- [One truncated listing deleted an archive that had to stay](archive-6-truncated-listing.md)
- [An archive had state SUCCESS and no blobs](archive-7-success-without-blobs.md)
- [A mount never resumed after an outage of the store](archive-8-mount-does-not-resume.md)
- [An archive held deleted documents](open-43-deleted-documents-in-archive.md)
- [After one 403, a mount had no pin](suspects-4-mount-without-pin.md)
- [One false 404 made the deletion of an index delete its archive](suspects-5-false-not-found.md)
- [Another cluster deleted a snapshot between two attempts of its restore](suspects-6-deletion-between-restore-attempts.md)
- [A retention deleted the newest snapshot of its policy](tooling-5-retention-deletes-newest-snapshot.md)
- [The deletion of an S3 snapshot took its files from a restore that had just started](deletion-during-start-of-restore.md)
- [A restore left a live alias without a write index](streams-14-restore-leaves-alias-without-write-index.md)
- [An orderly stop skipped a scheduled snapshot](streams-6-orderly-stop-skips-snapshot.md)
- [A restored read-only index became the write index](streams-8-restored-write-index-is-read-only.md)
- [A restored component broke a newer template](streams-9-restored-component-breaks-template.md)
- [An abandoned upload left blobs if its node and its coordinator died](abandoned-upload-of-a-dead-node.md)
- [One tenant's index setting made all snapshots fail](access-5-long-setting-name-breaks-snapshots.md)
- [A hung store stalled the rollover of unrelated aliases](archive-9-hung-store-stalls-rollovers.md)
- [A skipped archive does not know the keys of a flattened field](fourth-2-skipped-archive-and-flattened-keys.md)
- [One hung read blocked the deletions of a snapshot policy that had moved](fourth-4-hung-read-blocks-a-moved-policy.md)
- [A restore from S3 stayed incomplete, and its snapshot was gone](restore-loses-its-lock-at-its-start.md)
- [A policy from a snapshot of 0.1.0 removed replicas](restored-policy-removes-replicas.md)
- [A hung store kept indices from being archived in another repository](suspects-19-hung-store-stalls-other-archives.md)
- [`wait_for_snapshot` stalled if a dedicated controller lacked the mount](suspects-21-controller-lacks-the-mount.md)
- [Searches of recent time got 503 while the store of an old archive failed](suspects-22-recent-search-reads-an-archive.md)
- [One stalled S3 request failed a running snapshot](suspects-24-stalled-s3-request.md)
- [A restore that completed from a copy left its pin in the original](eleventh-4-pin-in-the-original-repository.md)
- [A restored template with `aliases` blocked its data streams](leads-20-restored-template-with-aliases.md)
- [An abandoned restore kept its pin in an unregistered repository](leads-22-pin-in-an-unregistered-repository.md)
- [Omitted-snapshot: A snapshot that listings omitted lost its files](omitted-snapshot.md)
- [A restore made generation 1 the write index](operator-5-restore-order-by-name.md)
- [A cluster cloned from disk images deletes an archive of the original (open)](operator-6-cloned-cluster-deletes-archive.md)
- [A sort on a flattened key of a skipped archive got 400](tenth-3-sorts-on-a-skipped-archive.md)
- [Restores gave the writes of a recreated stream to an old index](thirteenth-1-write-index-of-a-recreated-stream.md)

### Bugs: upgrades

- [An upgrade used the conversion of an earlier, refused start](backup-10-stale-conversion.md)
- [The upgrade changed dates of release 0.1.0](backup-16-dates-of-0-1-0.md)
- [A rollover adopted a pending index of 0.2.0 with too few replicas](clock-4-expansion-turned-off.md)
- [Nodes of 0.2.0 received new message types](detector-2-new-messages-reach-0-2-0.md)
- [An alias filter in a template of 0.2.0 blocked index creation](endpoint-4-old-alias-filter-blocks-creation.md)
- [A write during the upgrade from 0.1.0 changed a type](indexing-10-write-during-upgrade.md)
- [Two searches of release 0.1.0 got status 500](known-46-two-errors-of-0-1-0.md)
- [The upgrade from 0.1.0 could turn a `float` into an integer type](numeric-2-upgrade-truncates-fractions.md)
- [Collecting the fields of release 0.1.0 exhausted the heap](numeric-4-recorded-fields-exhaust-the-heap.md)
- [An accepted metadata loss outlived a rollback to 0.2.0](pending-1-accepted-loss-outlives-rollback.md)
- [`safe_to_stop` counted a controller of 0.2.0 behind a broken link](resign-1-unreachable-voter-of-0-2-0.md)
- [A node of 0.2.0 deletes indices that 0.3.0 exempts from their policy](retention-6-rollback-deletes-exempt-indices.md)
- [A node of 0.2.0 keeps deleted documents after a file copy from a compaction in steps](storage-1-steps-before-finalizing.md)
- [The marker of a lost log condemned its successor after a second upgrade](storage-3-marker-of-an-earlier-log.md)
- [A rollover refused a pending index of 0.2.0 with expanded replicas](successor-2-expanded-replicas.md)
- [A pending successor of 0.2.0 was used although its template had new settings or aliases](template-1-successor-of-0-2-0.md)
- [A template of 0.2.0 blocked updates of its component templates](template-2-old-template-blocks-components.md)
- [Two releases converted one log of 0.1.0 differently](tools-6-two-conversions.md)
- [A date format that 0.2.0 cannot parse was stored before the finalization](tools-9-date-format-before-finalization.md)
- [A rollback to 0.2.0 reported every search index as corrupt](upgrade-search-format.md)
- [A listing by 0.4.0 turned a completed archive into `FAILED`](deletion-1-old-listing-fails-an-archive.md)
- [The finalization removed replicas by an action that 0.1.0 stored without effect](upgrade-6-stored-allocation-drops-replicas.md)
- [Beside a node of 0.4.0, one date bucket became two](second-4-mixed-releases-split-date-buckets.md)
- [A new pipeline failed on nodes of 0.4.0](second-5-new-pipeline-fails-on-previous-release.md)
- [Upgrade-2, upgrade-3 and suspects-12: Searches merged values of different units beside 0.3.0](upgrade-2-values-of-mixed-releases.md)
- [A stored `index.write.rate_limit` prevented new indices until the finalization](upgrade-4-stored-rate-limit-refuses-writes.md)
- [After a lost finalization, a new disk never got its copy](suspects-18-lost-finalization.md)
- [Restarting two nodes of a running 0.2.0 cluster could not be undone](suspects-23-upgraded-majority-ends-rollback.md)
- [A restore in a mixed cluster took an intact snapshot for corrupt](upgrade-5-restore-of-a-later-format.md)
- [An alias filter was unreadable after a rollback](upgrade-7-alias-filter-after-rollback.md)
- [Beside 0.4.0, an ES|QL sort by a double and another key got 500](mixed-1-releases-plan-a-sort-differently.md)

### Bugs: security

- [A deleted user drained a node through a paused node](connectors-6-commands-of-deleted-user.md)
- [A node that had lost an announcement renewed a cut-off node's lease](control-1-lost-announcement-renews-lease.md)
- [A cut-off node accepted a revoked credential](known-47-cut-off-node-accepts-revoked-credential.md)
- [Recovered metadata revived a revoked credential](known-49-recovered-metadata-revives-credential.md)
- [Before the finalization, `recover-metadata` revived a deleted user](maintenance-3-user-revived-before-finalization.md)
- [Above the metadata limit, a password change got 400](route-3-revocation-above-metadata-limit.md)
- [Before the finalization, a stopped node failed updates that revoke nothing](route-4-grant-before-finalization.md)
- [Date math let a tenant take another tenant's name](security-1-date-math-escapes-role.md)
- [`create_doc` replaces another client's acknowledged document](security-2-predictable-ids.md)
- [A revoked credential completed an open request](security-5-revoked-credential-completes-request.md)
- [A deleted user recreated itself through a paused node](security-6-paused-node-commits-for-deleted-user.md)
- [Five small differences from the security manual](security-7-differences-from-manual.md)
- [A cluster with expired certificates looked healthy](security-8-expired-certificates.md)
- [Updates of roles bypassed the metadata limit](tenant-2-role-updates-bypass-metadata-limit.md)
- [Connections without a certificate crashed a secured node](tenant-3-connections-without-handshake.md)
- [A cut-off node answered 401 to a valid key](tools-5-cut-off-node-refuses-valid-key.md)
- [`GET _tasks/ID` showed document ids and query values without `read`](access-12-task-result-shows-ids.md)
- [An `_async_search` result outlived the privilege to read it](access-17-async-result-outlives-privilege.md)
- [A key with `role_descriptors` as an array had all privileges of its owner](access-8-descriptors-of-another-type.md)
- [A deleted API key kept deleting documents](access-9-revoked-key-keeps-deleting.md)
- [A waiting health request got its result after its key was deleted](resend-3-waiting-health-outlives-its-key.md)
- [One tenant's key made the listing of keys fail](access-13-nested-metadata-breaks-listing.md)
- [A role for a data stream could not delete by query once an index was added](access-14-added-index-blocks-delete-by-query.md)
- [`_has_privileges` contradicted the real access to a backing index](access-15-has-privileges-contradicts-access.md)
- [One index took the shard limit of the cluster](access-18-tenant-takes-shard-limit.md)
- [A tenant's API keys exhausted the heap, even after their deletion](access-4-key-metadata-exhausts-heap.md)
- [One tenant's keys took all scrolls and background tasks of a node](access-7-keys-exhaust-shared-quotas.md)
- [The check of a credential ignored the `timeout` of a write](core-2-credential-check-ignores-timeout.md)
- [A bulk that waited for memory was written after its user was deleted](load-4-write-after-revocation.md)
- [Erased disks and removed nodes undid a revocation](open-38-erased-disks-undo-a-revocation.md)
- [A tenant's key kept its privileges after its owner lost them](open-40-key-outlives-its-owner.md)
- [Date math that 0.2.0 stored rolled over into another tenant's names](open-42-stored-date-math-reaches-another-tenant.md)
- [A deletion by `username` left earlier API keys valid](suspects-17-deletion-by-username-omits-keys.md)
- [`_has_privileges` denied a write through an alias that succeeds](third-1-has-privileges-on-an-alias.md)
- [A change of a key's owner ends the key's background work](third-2-change-of-the-owner-ends-work.md)

### Bugs: commands, clients and monitoring

- [The documented pino and winston configurations stored a bulk twice across a rollover](audit-2-logger-resend-across-rollover.md)
- [The migration script wrote to an old index of an alias](capacity-2-migration-to-an-alias.md)
- [ingest exited 0 after an OutOfMemoryError](clients-1-ingest-after-error.md)
- [One request-level 429 stopped pino](clients-2-request-level-429.md)
- [ingest ignored what followed a gzip member](clients-3-bytes-after-gzip.md)
- [The documented migration changed numbers](clients-4-migration-changes-numbers.md)
- [search --follow omitted lines that were not late](clients-5-follow-omits-lines.md)
- [search --follow printed one line every second](clients-6-follow-repeats-line.md)
- [search printed wrong results](clients-7-search-output.md)
- [One rejected line made winston store the others hundreds of times](clients-8-winston-duplicates.md)
- [ingest misread U+FFFF and UTF-32](clients-10-rare-encodings.md)
- [The Java client could not decode several responses](connectors-2-java-client-responses.md)
- [The Java client resent a corrupted bulk](connectors-5-java-client-resends-corrupt-body.md)
- [A migration under a changed template lost variants or copied documents twice](endpoint-1-migration-under-a-changed-template.md)
- [A key with a leading or trailing dot stopped the migration script](field-2-empty-path-component.md)
- [`seqstore bench` exited without a report after a connection reset](known-45-bench-exits-without-report.md)
- [A local cluster trusted an old disk image](leads-5-local-runtime-directory.md)
- [`ingest` stored a bulk twice across a rollover](leads-17-ingest-duplicates-across-rollover.md)
- [`search --follow` exited after a restart or a deletion, and hung on a paused node](library-1-follow-exits-on-a-lost-scroll.md)
- [The Java bulk ingester dropped refused bulks](library-2-java-ingester-drops-bulks.md)
- [`search` omitted the newest lines of one timestamp, and printed the others backward](library-3-search-reverses-ties.md)
- [syslog-ng stored lines twice when a write took over 10 s](library-4-syslog-ng-timeout.md)
- [`ingest` kept sending to a paused node](library-5-ingest-keeps-a-paused-node.md)
- [syslog-ng lost the refused items of a partly failed bulk](library-6-syslog-ng-partial-bulk.md)
- [Small incompatibilities](library-7-small-incompatibilities.md)
- [The status showed no copies on an absent node](membership-5-absent-node-without-copies.md)
- [The migration script dropped the default fields and the default analyzer](migration-1-dropped-search-settings.md)
- [A copy from release 0.2.0 did not find values that differ from their field's dynamic type](migration-2-variants-from-0-2-0.md)
- [One flipped bit in the ahead-of-time cache prevented every start](operator-7-corrupt-aot-cache.md)
- [No alert saw the 429s of the HTTP layer](operator-9-http-rejections.md)
- [`cluster stop` missed running nodes](operator-11-renamed-cluster-directory.md)
- [Polling commands ended on a lost connection](operator-13-polls-end-on-lost-connection.md)
- [The log view showed one query above the results of another](page-1-results-of-another-query.md)
- [The log view called the oldest lines the newest, and rounded decimals](page-2-order-and-numbers.md)
- [The status page's lag and write rates were untrue](page-3-lag-and-rates.md)
- [A copy of an index did not find some of its values](request-7-copy-makes-fields-explicit.md)
- [In a mixed cluster, `ingest` resent a bulk to the wrong index](route-1-unpinned-attempt.md)
- [`ingest` stayed pinned to a red index after a rollover](route-2-ingest-pinned-to-red-index.md)
- [In a mixed cluster, the logger configurations resent a bulk to the wrong index](selection-1-logger-pins-unpinned-bulk.md)
- [The migration script skipped a backing index with another type](selection-2-migration-skipped-backing-indices.md)
- [The migration script changed answers if backing indices differed in a type](selection-3-migration-merged-types.md)
- [An idle shipper resent a bulk to an old backing index, which was deleted early](selection-6-resend-to-an-old-index.md)
- [The copies of a migrated data stream did not expire](selection-7-migrated-stream-without-a-policy.md)
- [The migration script changed the dynamic types of a data stream](shipper-1-migrated-stream-types.md)
- [The migration script refused a data stream of seqstore](shipper-2-migrated-seqstore-stream.md)
- [The migration script ended with a traceback on two ordinary mappings](shipper-3-migration-mapping-errors.md)
- [A migration was refused if the target had only the scalars of a path that also has members](template-4-migration-adds-members.md)
- [verify called absent copies identical](tools-3-verify-absent-copies.md)
- [After `dynamic` was turned off and on again, a migrated copy omitted values](version-2-dynamic-turned-off-and-on.md)
- [Under a template with the latest mapping, a migrated copy omitted variants](version-3-migration-under-a-template.md)
- [A migrated data stream omitted values past the field limit](version-5-migration-past-the-field-limit.md)
- [A migrated backing index became read-only before it was copied](shippers-13-migration-copy-becomes-read-only.md)
- [The migration script ran the default pipeline again](shippers-3-migration-runs-pipelines.md)
- [`seqstore ingest` reported refused lines as stored](shippers-6-conflict-counted-as-stored.md)
- [`seqstore ingest` stored lines twice if a pipeline set `_routing` or `_id`](suspects-8-ingest-with-pipeline-keys.md)
- [Surrounding lines were repeated, skipped and misordered](logview-1-surrounding-lines-on-several-shards.md)
- [Surrounding lines stopped at a rollover](logview-2-surrounding-lines-stop-at-rollover.md)
- [A piped query in lowercase showed no lines](logview-3-lowercase-piped-query.md)
- [A piped result was cut or narrowed without a note](logview-4-piped-result-without-note.md)
- [Lines of one millisecond were in the order of arrival](logview-5-order-within-a-millisecond.md)
- [Follow never started after a failed first request](logview-6-follow-after-failed-first-request.md)
- [A scrape during a failover missed a shard or counted it twice](open-22-scrape-during-a-failover.md)
- [`search --follow` stopped at long lines](shippers-5-follow-stops-at-long-lines.md)
- [The benchmark reported wrong sums for `--shape=mixed`](bench-1-buckets-of-documents-without-the-field.md)
- [`search` misordered a line at the end of its millisecond](connectors-4-order-of-nanosecond-lines.md)
- [The usage metrics counted a removed backing index, and omitted an added one](usage-1-metrics-ignore-added-and-removed-indices.md)

### Bugs: tests, reviews and code structure

- [A crash test could start without an operation to roll back](harness-1-crash-stage-without-a-rollback.md)
- [Faults during a delegated build were checked only by reading](known-43-faults-during-delegation.md)
- [A simulated alias move lowered the alias epoch](replica-4-simulated-move-lowers-epoch.md)
- [A check refused an operator's removal of a former primary](simulator-4-removal-in-one-entry.md)
- [A test of frozen tails counted on a race](open-56-frozen-tail-test.md)
- [Two checks of the simulator rejected correct runs](seeds-checks-of-two-failing-seeds.md)
- [Simulator runs before the final code of 0.5.0](seeds-runs-before-0-5-0.md)
