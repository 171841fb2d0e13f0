# Recent segments

Small segments stay on the heap, are merged before a timed commit, and are built for several shards at once; with open dashboards that saves a third of the indexing threads' CPU and a quarter of the bytes written, and in `steady` no CPU.

## Problem

A searched shard built a file of about 250 documents each second, mapped it, merged it with eleven others and unmapped it. Closing a shared
`Arena` makes a handshake with every thread. Each minute the commit then synced about ten small files on three copies, after two replicas had fetched each.

In `dashboards`, 61% of the indexing threads' Java samples were in building and 19% in merging; in `tenants`, 64% and 19%. JFR does not see the kernel's share.

## Changes

1. **Heap segments** (3743998). A segment of up to 500 KiB is a byte array, within a budget for the node. A commit writes those that remain and maps the files.
   `MappedBytes` reads the array directly, so that its `MemorySegment` accesses stay monomorphic. Native memory was not built: a shared arena has the same handshake, and an automatic one is freed only by a collection.
2. **Joint renewals** (79d1ace). A renewal that took under 50 ms may start up to a fifth of the refresh interval early, with another that is due. A view is never older for it.
3. **One file per timed commit** (d61adb6). The primary first merges its newest segments of up to 1 MiB. A flush or a full batch does not wait for that, and the timed commit waits at most 5 s.
4. **The indexing timer** (40e9460) of an idle node fires every 2 s instead of every 200 ms. Its gain was not measured.

## Measurements

Three nodes with `--heap 2g --setting node.processors=2`, 11,250 documents/s, 20 s of warm-up and 65 s measured, which include one timed commit. The 32-core machine
had a load average of 17 to 63 from other work, and compilation alone took 17 to 39 µs per document, so the totals say little. CPU is from `schedstat`, in µs per document over all nodes.
Virtual threads run the segment transfers and also coordinate searches. Rows are in the order of the runs within each group. No run had a wrong or stale answer.

| Scenario | Build | Indexing threads | Commit threads | Virtual threads | GC threads | Total | Bytes written | Bulk p99, ms |
|---|---|---|---|---|---|---|---|---|
| `dashboards`, `-Xms192m` | Before, with JFR | 16.5 | 1.7 | 5.7 | 1.3 | 193 | 1,984 | 15 |
| | 1 | 12.2 | 2.7 | 6.3 | 3.5 | 173 | 1,880 | 35 |
| | Before | 17.5 | 1.8 | 5.9 | 0.9 | 178 | 1,933 | 42 |
| | 1, 2 | 10.9 | 2.2 | 6.0 | 2.6 | 172 | 1,888 | 27 |
| `dashboards`, `-Xms1g` | 1, 2, 3 | 10.7 | 1.6 | 5.1 | 3.1 | 169 | 1,460 | 30 |
| | Before | 16.1 | 1.6 | 4.9 | 2.9 | 168 | 1,919 | 20 |
| | 1, 2 | 12.6 | 2.5 | 6.6 | 3.8 | 168 | 1,803 | 32 |
| | 1 | 12.6 | 2.2 | 6.5 | 2.5 | 168 | 1,835 | 29 |
| | 1, 2, 3 | 8.6 | 1.0 | 3.6 | 3.1 | 145 | 1,419 | 14 |
| | Before | 15.3 | 1.7 | 6.0 | 2.4 | 158 | 1,994 | 17 |
| `tenants`, `-Xms1g` | 1, 2, 3 | 13.7 | 1.5 | 4.9 | 3.4 | 147 | 2,533 | 15 |
| | Before | 18.5 | 1.6 | 6.1 | 3.4 | 164 | 2,975 | 21 |
| `steady`, `-Xms1g` | 1, 2, 3 | 7.4 | 0.8 | 1.8 | 2.8 | 76 | 1,226 | 25 |
| | Before | 7.5 | 0.7 | 1.6 | 0.7 | 69 | 1,320 | 23 |

| Change | Its own gain in `dashboards` |
|---|---|
| 1 | 3.5 to 5 µs on the indexing threads, of which about 0.7 returns in commits. 50 to 100 bytes. |
| 2 | 30% fewer context switches of the indexing threads, and 8 to 13% fewer of the shard loops. The CPU gain, 0 to 1.3 µs, is within the noise. |
| 3 | 4 to 8 µs on the three kinds of threads, and about 360 bytes. The larger figure is from a run in which everything was faster. |

## Costs and wrong guesses

- **Collection may cost up to 2 µs more.** With `-Xms192m` it rose from about 1 to 3 µs, and concurrent marking appeared. The first size limit, 2 MiB, allowed humongous arrays, so it is now 500 KiB;
  that build was not run with the small heap. With `-Xms1g` the figures are close, except in `steady`. A `dashboards` node with that heap collects every 17 s, and one collection took 0.14 to 0.4 s of CPU on 23 threads, much of it in the kernel,
  so a run has too few collections to decide.
- **Change 3 adds a merge level that these runs are too short to show.** Sizes go 25 KB, 300 KB, 1.5 MB, 18 MB, 216 MB instead of 25 KB, 300 KB, 3.7 MB, 64 MB. By calculation that is about 2 µs per document more in the long run, for fewer segments per search.
- **Tiny files were not most of the bytes written.** They accounted for about 150 bytes per document, and were deleted before they reached the disk. The saving came from the small merges after each commit, which three copies wrote.
- **Building a tiny segment is not expensive in itself.** In `IndexingComparison` with 600,000 documents, a refresh every 250 documents costs 8.3 to 11.3 µs, and one every 50,000 costs 4.0 to 5.2. Merges are 49% of the samples of the former, so the whole
  difference is merging, at about 2 µs per level.

## Next

Merges spend 87% in `TermsMerger`, mostly on comparing, decoding and encoding terms, which is the price of a sorted dictionary for unique values. A per-segment hash or filter for those would let a merge concatenate instead.
An open tail that appends to one builder and is searched in place would remove the first two merge levels, about 4 µs, but needs a second implementation of every reader.
