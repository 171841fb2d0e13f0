# Id index and gets

Hash-ordered, memory-mapped runs answer a lookup in 0.2 to 4 µs, and storage costs 0.6 µs per document and copy with generated ids, or 1 to 2.2 µs with client ids.

## Design

The primary looks up every client id and every request id on the shard's thread, and most are absent. Ids need no
order, so a run is a hash table. One 64-byte slot holds a bucket's Bloom filter, its location and a checksum. Entries arrive in
hash order, so a run and its filter are written as a stream, in constant heap. Entries include version and term, so
an overwrite reads no segment.

Rejected without building: hashes in place of ids (a collision would overwrite another document), and one filter per
run (it takes heap in proportion to the run while it is built).

## Measurements

`StorageBenchmark DIRECTORY COPIES BATCHES generated|client`, run as in [020](020-write-ahead-log.md) with a 256 MB heap and
all files in the page cache. Batches have 1,000 documents. Ingest CPU is that of the whole process, without building the
batches. Lookups omit the first, cold repetition.

| Copies, documents, ids | Runs of the benchmark | Ingest CPU µs | Id runs | Absent id µs | Present id µs | Heap after GC |
|---|---|---|---|---|---|---|
| 45, 20M, generated | 3 | 0.55–0.60 | 3–4 | 0.3–0.7 | 1.3–1.8 | 16–21 MiB |
| 45, 10M, client | 1 | 2.2 | 3 | 1.2–1.4 | 2.3–2.4 | 54 MiB |
| 1, 21M (10 GB of JSON), client | 1 | 2.0 | 12 | 3.7–3.8 | 3.9 | 46 MiB |

Recovery of the 10 GB copy took 527 ms, for 55 MiB of log. These rows precede the prefetching below.

## Changes

Each was measured alone or on its own metric, with 12 copies and a 2 GB heap, in three runs of both versions.

| Change | Metric | Before, µs | After, µs |
|---|---|---|---|
| A request's entry counts its generated ids, so no batch metadata is read | Present generated id | 3.0–4.7 | 0.5–0.7 |
| Cache of single operations | Get, Zipf over 1M ids | 39–52 | 13–19 |
| The same | Get, uniform | 32–49 | 36–64 |
| Prefetch the slots of a batch before inserting, and entries before flushing | Ingest CPU, client ids | 1.32–1.38 | 1.00–1.06 |

The cache makes uniform gets slightly slower, because each miss also builds an entry. A cache of blocks was not built:
one hot document would keep about 60 cold ones.

A new request id skips runs with only older timestamps. Its purpose is to avoid page faults on a node with more data than
memory, which was not measured.

Each run costs an absent id about 0.3 µs, and the runs are probed one after another. Looking up a whole batch at once
would overlap those cache misses; it needs a batch method in the `CopyStore` port.
