# Flushes of small copies

Under mixed traffic on 20 machines, the log of 256 MiB lasts 5 s. So each node flushes its 225 copies with client ids that often, with about 400 documents and six fsyncs each. Flushes and id merges took a tenth of the nodes' CPU.

| Percent of the nodes' samples | | Change |
|---|---|---|
| Writing segments | 4.2 | None |
| Manifests, id runs and fsyncs | 3.3 | A copy that falls idle after a flush writes no second manifest, which every turn of generated ids had done. Not timed. |
| Merging id runs | 1.7 | None |
| Gathering small batches | 1.3; 5.4 with client ids alone | zstd at level -1 instead of 1, since sealing reads these blocks once and replaces them |

Side by side on four cores, at 7,000 documents/s on 90 shards, these changes took flushes from 4.5 to 4.0 µs per document, and sealing from 12.1 to 10.6. That is one pair, and sealing's scan changed in it too.
On the LogHub samples in blocks of 32 KiB, level -1 compressed 1.6 times and decompressed 1.9 times as fast, into 38% more bytes. That is the cost on disk, for at most one unsealed group per copy, until it is sealed or the copy is idle.

## Not adopted

| Option | Result |
|---|---|
| A log three times as long | On ext4, side by side with 32 and 96 MiB: flushes 14.9 and 10.2 µs per document, merges 2.8 and 1.8, the log's thread 2.7 and 3.8. That would be about 0.6 of the 46 cores. It triples what a restart replays and the free space that a failed disk needs, so the default stays. The restart was not timed. |
| `O_DIRECT` for segments | Writing and syncing took 0.28 µs per KB instead of 0.53. But sealing and searches read those bytes within a minute, and would then wait for the disk. |
| Aligned writes | 0.47 and 0.54 µs per KB against 0.53 and 0.57. |
| Uncompressed gathered blocks | Not built. By these rates it saves about 1 µs per copy, for twice the bytes. |
| No id run in a small flush, with a recovery that rebuilds the table from the segment | Not built. It would save about 2% of the nodes, but a salvage relies on the runs to name lost documents. |

**Wrong guess:** that the size or alignment of the writes explains the first row. The 20 machines took 2.5 µs per KB, five times what the same writes take on a machine that has run for hours, and their logs write the same bytes over
cached pages for a quarter of that. The first touch of a new virtual machine's memory is the likely cause; that was not tested.
