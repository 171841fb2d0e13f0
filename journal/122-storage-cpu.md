# CPU of storage and compression

Gathered segment writes, copying id entries undecoded and rarer compaction of hot shards cut `overwrite` by 9% in CPU; `not-indexed` takes 4.7 to 5.0 µs per document, under its target of 6 but above a goal of 4.5.

Unless stated, figures are from a busy, shared 32-core virtual machine. Clusters had 4 cores per node.

## Where `not-indexed` spends its time

One async-profiler run over seconds 11 to 22 measured 9.9 µs per document, of which the JIT compiler took 3.6. The rest:

| Stage | µs per document |
|---|---|
| zstd | 1.9 |
| Replication threads, mostly socket calls | 0.9 |
| Action lines, copying into blocks, rendering | 0.7 |
| HTTP socket threads | 0.55 |
| JSON validation | 0.5 |
| WAL, three copies | 0.45 |
| Segments and manifests, three copies | 0.4 |
| Searches; the empty search index | 0.3; 0.3 |

A wrong guess: that copies and checksums would be large. All CRC32C is 0.07 µs and `WireWriter`'s copying 0.15 µs, and nothing is
decompressed on this path.

On a quiet machine, with 30 s of warm-up and 30 s of measurement, commit f963d43 took 4.69, 5.01 and 4.70 µs. The earlier 5.75
to 6.27 came from shorter runs, so the difference is not a measured gain of these changes.

## Compression

CPU µs and stored bytes per 500 source bytes, for reference documents, as means of 12 interleaved repetitions at level 1:

| Variant | Blocks of 32 KiB | Blocks of 10 KB |
|---|---|---|
| Default | 1.50; 123.8 | 1.87; 142.9 |
| **Minimum match 7** | 1.44; 124.5 | 1.71; 143.1 |
| The same, with a hash table of 2^12 entries | 1.43; 125.8 | 1.67; 143.7 |
| The same match length, with a trained dictionary of 32 KiB | 2.07; 113.7 | 2.35; 117.3 |

On the five other document shapes the chosen variant saves 0 to 10%, for at most 3.5% more bytes. In another series, levels
-1 and -3 saved 18 and 29% of the time for 41 and 50% more bytes, each of which is sent twice and written six times.

## Client ids

`StorageBenchmark DIRECTORY 12 100000 client` with `-DbatchSize=83`, which is a bulk of 1,000 over 12 shards. Both versions
ran at the same time, three times. Values are profiled nanoseconds per document and copy.

| Change | Stage | Before | After |
|---|---|---|---|
| One write per group of batches | Segment writes | 293–298 | 133–137 |
| Keys taken from the batch as bytes | Insertion into the id table | 337–360 | 289–308 |
| Slots in hash order, so an insertion sort suffices; entries copied undecoded | Writing a run | 280–296 | 195–211 |

Merges also copy entries undecoded now; these runs were too short to compare them. Sizing a request's block buffer in advance
has no figure of its own. In `client-ids` the search index takes about 40% of the CPU outside the compiler, and the id index about 8%.

## Overwrites

Compaction took 5.6 µs per document in a profile of `overwrite`: at a threshold of one third, each dropped operation costs two
rewritten ones on each copy. A threshold of two thirds everywhere would let every shard take three times its live size, so it
applies only within a minute of another compaction. A second profile showed 3.1 µs.

All changes above together, in alternating runs of `scripts/compare --systems seqstore --scenarios overwrite --warmup 10 --duration 25`:

| | Documents/s | CPU µs per document | Disk bytes per document at the end |
|---|---|---|---|
| Before | 248,350; 248,626; 224,905 | 30.3; 30.8; 35.3 | 729; 495; 656 |
| After | 264,135; 249,816; 254,744 | 25.7; 29.0; 28.1 | 786; 814; 719 |

The second profile, taken with raised compiler thresholds, also had 4.7% in comparing the keys of response templates. A
bulk now keeps one template per action and outcome; that change was not timed by itself.

## Small bulks

`bulk-1` and `bulk-10` were profiled and not changed. The WAL thread takes 12% and 6% of their CPU, and the socket and shard
threads 53% and 24%. Fewer fsyncs would cost [latency](020-write-ahead-log.md).
