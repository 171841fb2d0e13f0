# Gets and overwrites on columns

With [column blocks](630-column-blocks.md) and [sealed batches](635-sealed-batches.md), `overwrite` ran at half the rate of release 0.3.0, and a get took two to ten times its decoding time.
A sealed get now takes about 92 µs instead of 204 to 268. **A get of a recent document and `overwrite` are still slower than in 0.3.0.**

## Method

Gets: one JVM with the nodes of `SealingBenchmark` and 400,000 documents of the reference corpus. It compared 3,000 random `findOperation` results per round with their sources, and read sorted pages of
500 scattered hits. Figures are µs of thread CPU time, as the median of the last five of nine rounds. The builds ran side by side, twice, on a loaded machine.

`overwrite`: `scripts/compare` with three nodes and the client on four cores, a warm-up of 30 s and 15 s of measurement. The compilers still took a fifth to a quarter of the CPU.

## Gets

| Build | Rows | Recent | Sealed | Hit: rows | recent | sealed |
|---|---|---|---|---|---|---|
| Before | 32, 31 | 56, 52 | 268, 204 | 29, 28 | 41, 39 | 80, 67 |
| Template pages of half the values, and reused page buffers | 29, 27 | 53, 44 | 181, 145 | 24, 24 | 40, 32 | 53, 54 |
| Also prefetched models | 31, 31 | 49, 52 | 94, 91 | 28, 28 | 33, 35 | 53, 54 |

- **Prefetching.** The models of a block's templates take 190 KB, and each symbol follows four dependent loads into them. A sorted page of hits, which stays in one block, cost a third of a get; that pointed to cache misses.
- **Smaller template pages** cost 0.06 bytes per document (0.04 on container logs). The expected halving did not appear, because the misses come with the first values: a third run had 167 before and 195 with only this change.
- **Reused buffers** took 195 to 173 µs for a sealed get and 56 to 49 for a recent one in that run, which is within its noise.

Half of a recent get is now zstd on one page of text. Halving that page costs 9 bytes per document on the wire (630), so it stays.

Through HTTP, with the cluster of `overwrite`, a warm-up of 30 s and one pair each:

| Scenario | Documents/s | 0.3.0 | CPU µs per document | 0.3.0 |
|---|---|---|---|---|
| `get` | 18,000 | 19,400 | 155 | 148 |
| `get-uniform`, 1M keys | 12,900 | 19,400 | 244 | 168 |
| `mget` | 77,200 | 115,400 | 45 | 29 |

In the last two, the compilers took over a third of 0.3.0's CPU and at most 12% of this build's, so the true gap is wider. The generator's messages have no templates, so prefetching gains little there.
Of the time in `findOperation`, one read per page takes 29%, zstd 22%, and whole pages of dictionary entries for one entry 23%; these overlap.
Not tried: reading pages from a mapping, decoding one integer or entry of a page, and reading the ids of an `_mget` in sequence order.

## Overwrites

`ReceivedCounts` assembled every source of a request that had a refused item, such as a delete of a missing document. That was 30% of the shard threads' time, on all three copies. It now subtracts the
refused sources from the block's stated length. With it, a reader that skips rows counts values from its previous row and not from a checkpoint.

| Build | Documents/s | CPU µs per document |
|---|---|---|
| Before | 45,400 | 61 |
| With both | 72,200 | 44 |
| 0.3.0 | 92,000 | 30 |

This is one run each. Sealing and compaction then took 25% of the CPU, where compaction takes 10% in 0.3.0.

Later runs had a warm-up of 45 to 50 s. Each column is one alternation, in thousands of documents/s and (CPU µs per document):

| Build | First | Second | Third |
|---|---|---|---|
| With the changes to gets | 104 (37) | | |
| Also postponed sealing | 109 (34) | | |
| Sampling only on demand | | 96 (41) | 104 (37) |
| Sampling only on demand, and postponed sealing | | 108 (36) | 113 (33) |
| 0.3.0 | 145 (26) | 150 (25) | 132 (28) |

- **Sampling only on demand.** Every compaction plan decoded eight dropped sources per batch, which only the decision by bytes needs. That was 2.3% of the CPU in a profile, and is below the noise of the rate.
- **Postponed sealing** waits while a third of a copy is obsolete and writes continue. It gained 4, 13 and 9%, and is the commit "Postpone sealing while a compaction is due". It was reverted: it delays a conversion,
  and two cases of `SealingTest` failed because their overwrites then keep them from sealing. Other randomized tests may lose that coverage silently.
- What remains is compaction, which assembles, splits, encodes and verifies each survivor on every copy.

## A latent bug

`Segment.CachingLoader` kept its last range by offset alone. A column block loads a page and its whole column from one offset, so the second load got too few bytes and threw. No caller did both on one batch yet.
`SegmentTest` does.
