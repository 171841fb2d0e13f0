# Sealing under overwrites, and small blocks

`overwrite` takes about a fifth less CPU than before. **It still takes 1.25 to 1.3 times that of release 0.3.0, with a higher p99.** The profiles of `dense-mixed`, `dense-client-ids` and `dense-bulk-100` are flat, and nothing changed for them.

## Overwrites

Sealing was 16% of the CPU without JIT, and compaction 21 to 23%. The next compaction dropped most of what the sealer had just encoded.

Method: `scripts/compare --scenarios overwrite --heap 3g --warmup 40 --duration 90 -- --rate=70000`, with nodes and client on six shared cores, under async-profiler, at a load average of 50 to 150.
The shares are of the whole run without JIT. They include the sealing of the two drains, which flush.

| Build | CPU µs per document | Sealing | Compaction | Bulk p99, ms | Disk bytes per document |
|---|---|---|---|---|---|
| Before, two runs | 56.7; 51.4 | 16%; 16% | 21%; 23% | 169; 185 | 228; 365 |
| Only: compaction leaves the batches above its limit | 54.8 | 13% | 19% | 769 | 226 |
| Only: sealing pauses after a compaction (starved; 47,000/s) | 45.6 | 10% | 22% | 29,000 | 335 |
| Both, and deletes keep the split, two runs | 45.2; 39.5 | 5%; 3% | 19%; 22% | 467; 318 | 312; 379 |
| 0.3.0, two runs (the first starved; 65,000/s) | 35.0; 31.8 | | 17%; 17% | 14,700; 59 | 602; 691 |

The p99 was higher after the changes in both pairs. The load of the machine differed between runs, so that is not established, and was not investigated. The disk size depends on the time since the last compaction.

- **The pause.** A copy that is not idle seals nothing for a minute after an automatic compaction. Between the drains, sealing fell to zero; this is nearly the whole gain.
  [636](636-gets-and-overwrites-on-columns.md) rejected a pause by the obsolete share, which could last indefinitely and kept tests from sealing. This one ends by itself, and `StorageConfig.ofTiny` has none, so the simulator does not run it.
- **Batches above the limit.** They were 4 to 50% of a compaction's output, the most under overload, and have no operation to drop. The gain is within the noise of a run.
- **Deletes.** The first delete made the coordinator split its shard request again. That was 1.2% of the samples, and is gone from the profile.

**Wrong guess: one clock.** The first pause compared the compaction's wall clock with the sealer's monotonic one. Its unit test passed, and only the profile showed that it never paused. The test now uses two clocks.

What remains is compaction, at 1.7 times the CPU of 0.3.0's. Assembling survivors is a fifth of it, splitting them a sixth, zstd a tenth, and failed attempts at templates a sixteenth.
Selecting rows by columns would save an estimated quarter, since the digest still needs assembled sources. It was not built.

## Cheaper frames for small requests: rejected

Sealing never reuses a directory's frame. So a request's directory could use a negative level of zstd, which builds no Huffman table, and hold text columns of up to 8 KiB.
The variants alternated in one JVM, in a modified `ColumnBenchmark`. The figures are median µs per document for validating and encoding; µs for reading every column; bytes.

| Documents per request | Level 1 | Level -1 | Level -5 |
|---|---|---|---|
| `bench`, 22 | 4.85; 0.66; 145 | 4.34; 0.52; 175 | 4.03; 0.49; 208 |
| Container logs, 22 | 6.13; 0.79; 104 | 5.38; 0.57; 129 | 5.08; 0.56; 156 |
| Reference corpus, 22 | 4.09; 0.58; 142 | 3.55; 0.43; 173 | 3.22; 0.38; 202 |
| Container logs, 100 | 3.51; 0.39; 52 | 3.38; 0.34; 57 | 3.27; 0.32; 62 |

Sealed sizes were equal at level -1. With two readers, it saves about 0.8 µs of the 49 of `dense-client-ids`, for a fifth more bytes on the network, in the log and in flushes of three copies. Uncompressed frames took 266 bytes.

## The other profiles

One run each, from 40 to 80 s after the start. The figures are percent of all samples.

| | `dense-mixed` | `dense-client-ids` | `dense-bulk-100` |
|---|---|---|---|
| Compilers and unnamed threads | 32 | 41 | 30 |
| Indexing | 15 | 9 | 10 |
| Encoding and verifying requests | 8 | 5 | 10 |
| Sealing | 8 | 12 | 8 |
| Searches | 10 | 7 | 6 |
| Shard loops | 5 | 7 | 10 |

Encoding and sealing together are under a fifth of each, so no change to blocks reaches a factor of two. With client ids, the limit on metadata keeps sealed batches small, and their frames are too small to reuse.
