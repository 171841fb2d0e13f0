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
| [031 Controllers with empty or old disks](031-controllers-with-old-disks.md) | A restarted controller asks all the others what it may have forgotten, and stops waiting for them only if its directory shows no sign of replacement. |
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
| [072 Threads for HTTP](072-http-threads.md) | HTTP has one I/O thread per four cores, which served 17 to 36% more gets than one per core on an overloaded machine; the goal of 110,000 gets/s was not reached. |
| [078 Mapping updates and dynamic fields](078-mapping-updates.md) | `PUT _mapping` reads the shards' dynamic fields and refuses to change their type, and data streams map `@timestamp` as a date. |
| [080 A history checker without a search over orders](080-history-checker.md) | The checker uses sequence numbers as a witness of the write order, which makes linearizability one pass over a document's requests and needs nothing but REST responses. |
| [081 Injecting faults without root and without the server's help](081-fault-injection.md) | Partitions come from per-node hosts files with a TCP proxy, and disk faults from a Java agent on the JDK's file channel, so the default test command needs no privileges and the server cannot overlook a call site. |
| [082 What the fault suite found](082-fault-suite-findings.md) | No run lost an acknowledged write or returned wrong data; the suite found five bugs in error handling and repair, and two policies that cost availability or needless file copies. |
| [090 Review of the code that the simulator does not run](090-code-review.md) | A model that wrote none of the code read the main sources and reproduced 13 defects, now fixed; three lost data and two ended the process, and a second review reproduced and fixed 11 more. |
