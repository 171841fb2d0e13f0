# A column codec for sources

**Not on main;** the code is in commit 3c681986. It belongs to the storage and write path of that commit, which the column engine replaces or reuses.

Typed columns with message templates take 43.0 bytes per document on the reference corpus and 10.7 on container logs, against targets of 53 and 18; zstd rows take 94 and 37 at best. The CPU targets, 2 µs to encode and 0.5 µs to decode, are missed on the reference corpus.

## The problem

Release 0.1.0 stores sources in zstd blocks of 32 KiB, at 126 and 90 bytes per document. That alone exceeds the targets for the whole
store, 100 and 50. The replacement must restore every byte, serve a get in under 1 ms, read one path without the others, and be cheap
to decode, since each of three copies verifies each range.

## Method

`SourceCodecComparison`, in `benchmarks/.../experiments/sources`, runs the designs alternately on up to 128 MiB in ranges of 8 MiB, and
compares every decoded source. Times are thread CPU time, as the minimum and maximum of three rounds after two of warm-up, for commit
b0d8f1c5. They include fetching the sources from memory. The machine was an otherwise idle AMD EPYC virtual machine on a shared host, where
the same code varies by a factor of two. Its corpora had other seeds than those used during development (42.95 and 10.82 bytes).

"Best" times are the minimum of 40 to 60 repetitions on one range, with the versions alternating in one JVM. They mostly repeat within 5%
and serve to compare versions; a server should expect the others.

## The designs

A get has the directory cached, and "uncached" adds opening it; neither includes I/O. A page is 500 hits, every fourth document, newest first.

| Reference, 501 bytes | Bytes | Encode µs | Decode µs | Get µs | Uncached µs | Page ms |
|---|---|---|---|---|---|---|
| Rows, 32 KiB, zstd 1 | 124 | 1.9–2.1 | 0.9–1.1 | 44–50 | 94–126 | 1.6–1.9 |
| Rows, 1 MiB, zstd 1 | 94.0 | 1.6–2.0 | 0.8 | 777–866 | 1,001–1,064 | 0.8–1.4 |
| Rows, 256 KiB, zstd 3, sampled dictionary of 256 KiB | 96.8 | 2.8–3.7 | 0.8–1.1 | 324–395 | 650–793 | 1.6–2.0 |
| **Columns** | **43.0** | 4.5–7.2, best 2.7 | 1.2–2.0, best 0.73 | 134–169 | 476–3,953 | 1.4–1.9 |

| Container logs, 1,168 bytes | Bytes | Encode µs | Decode µs | Get µs | Uncached µs | Page ms |
|---|---|---|---|---|---|---|
| Rows, 32 KiB | 78.8 | 1.2–1.3 | 0.7–0.8 | 10–11 | 39–40 | 0.8–1.0 |
| Rows, 1 MiB | 37.5 | 1.0–1.4 | 0.6–0.8 | 157–176 | 221–238 | 0.8–1.0 |
| Rows with the dictionary | 37.3 | 1.4–1.7 | 0.5–0.8 | 47–52 | 172–244 | 0.7–0.8 |
| **Columns** | **10.7** | 2.0–2.2, best 1.7 | 0.8–0.9, best 0.33 | 51–60 | 269–314 | 0.7–1.0 |

The round of 3,953 µs recurred in a second run, at 5,413 µs. Opening allocates about 1 MB, so the first touch of fresh heap pages is the
suspect, but that was not verified. Reading one path takes 0.14–0.41 µs per document for `trace.id`, 0.44–1.09 for the reference `message`, and
0.28–0.40 for that of container logs, opening included.

Rows leave nothing of the budget for a search index, so columns were chosen, at about twice the encoding CPU.

| Other inputs | Source | Rows 32 KiB | Rows 1 MiB | Columns | Encode µs | Decode µs | Uncached get µs |
|---|---|---|---|---|---|---|---|
| `bench`: reference | 521 | 134 | 118 | 83.5 | 2.9–5.2 | 0.9–1.8 | 181–366 |
| small | 145 | 34.2 | 31.9 | 21.2 | 0.9–1.0 | 0.3–0.4 | 678–773 |
| large | 10,482 | 3,946 | 3,633 | 3,456 | 61–65 | 10–12 | 128–159 |
| wide | 2,358 | 590 | 538 | 216 | 20–31 | 6.1–10.2 | 320–499 |
| nested | 790 | 170 | 148 | 95.5 | 7.0–9.5 | 1.9–2.8 | 168–353 |
| unicode | 537 | 139 | 120 | 86.1 | 2.8–5.1 | 0.8–1.7 | 178–338 |
| Loghub's 16,000 lines, unchanged and in order | 201 | 23.4 | 20.0 | 8.5 | 1.4–2.6 | 0.4–0.8 | 278–398 |
| A machine's dpkg and apt logs, 1 MB | 117 | 14.1 | 12.5 | 9.2 | 0.7–1.1 | 0.2–0.3 | 41–60 |
| Prose: the JDK's Javadoc paragraphs, shuffled | 441 | 165 | 150 | 135 | 3.0–3.1 | 0.7 | 118–121 |
| The same text in two fields | 816 | 176 | 154 | 141 | 3.6–3.7 | 0.8 | 78–80 |
| The JDK's source code, 10 lines each | 442 | 105 | 87.2 | 81.0 | 2.1–4.2 | 0.6–1.2 | 94–197 |
| Random Base64 | 454 | 306 | 305 | 301 | 1.3 | 0.7 | 122–132 |
| 40 optional fields, so no shape repeats | 370 | 73.7 | 63.1 | 63.5 | 2.6–3.1 | 0.5–0.6 | 211–228 |
| A random tenth of container logs, as one shard sees them | 1,170 | 114 | 56.1 | 19.8 | 2.5–2.7 | 0.8–0.9 | 408–436 |
| Container logs of 6,000 pods in random order | 1,184 | 253 | 187 | 106 | 9.1–9.2 | 3.0–3.2 | **1,918–2,001** |

The messages of `bench` are random words, so they are stored as text. In the last row no pod repeats enough to be inlined, and the
directory is large: an uncached get exceeds 1 ms, while a cached one takes 0.2 ms.

| Range | 128 KiB | 1 MiB | 8 MiB | 32 MiB |
|---|---|---|---|---|
| Reference: columns; rows of up to 1 MiB | 66.6; 106 | 48.5; 94.2 | 43.0; 94.0 | 41.8; 93.9 |
| Container logs | 38.8; 52.5 | 17.9; 38.0 | 10.7; 37.5 | 8.6; 37.4 |
| Uncached get of columns, reference, µs | 219–701 | 423–1,302 | see above | 1,128–1,176 |

## Why not zstd on column pages

A block that a get can afford has a few hundred documents, and a message column has about a thousand variables with different
distributions. Pages would either mix them or pay a frame and a table for each. So the statistics are stored once per range, and a block
holds only rANS streams. This was reasoned, not built; the C++ prototype of the design notes, with typed columns, took 53 and 18 bytes.

## What each mechanism gains

Bytes per document on one range, with one mechanism changed, shortly before b0d8f1c5.

| Change | Reference | Container | Loghub | Decision |
|---|---|---|---|---|
| None | 42.97 | 10.99 | 8.56 | |
| Almost no templates: varying strings are text | 67.70 | 25.55 | 18.02 | |
| No key column inlined into skeletons | 43.16 | 13.43 | 8.56 | Inlining also halves decoding of container logs |
| No repeats of an earlier variable | 43.40 | 10.99 | 9.02 | |
| A trie, whose paths never join | 43.06 | 11.56 | 8.63 | |
| No lookahead at the byte after a variable | 42.99 | 10.95 | 8.56 | The lookahead was removed |
| Directory at zstd 1; 7 | 43.03; 42.89 | 11.13; 10.72 | 8.61; 8.48 | Level 3 |
| Blocks of 256 sources, not 512 | 43.13 | 11.09 | 8.64 | Rejected, see below |

Text at zstd 3 instead of 1 takes 134 instead of 144 bytes for prose and 83.4 instead of 86.1 for `bench`, for 0.3 and 0.2 µs. Blocks of
256 halve a get, but make sequential decoding of the reference corpus 14% slower. Three copies pay that for every document, so it would
take one get per 170 written documents to repay it.

## CPU, and wrong guesses

| Version, best times on the reference corpus | Bytes | Encode µs | Decode µs | Open µs |
|---|---|---|---|---|
| fa4402d6: an object per model, offsets inside the rANS state | 44.9 | 3.14 | 0.88 | 549 |
| Flat state machine, offsets in their own stream, two-word hash keys | 45.0 | 3.41 | 0.83 | 860 |
| Equal values found per column after the last source | 45.0 | 3.18 | 0.80 | 819 |
| b0d8f1c5: no lookahead, no dictionary for values with one variable | 42.8 | 2.96 | 0.82 | 373 |

- The branch-free decoder was expected to halve decoding. It gained 6%, and opening became slower.
- The lookahead was meant to tell dates from addresses. It gained nothing, and split 32-digit ids 16 ways by their 17th digit.
- `url.path` became a dictionary of 4,825 entries, because the constant in `/v1/` counted as a second variable. That doubled the time to open.
- Shapes were admitted up to a fixed size, so shapes that never repeat filled the directory: 72.7 bytes instead of 63.5 for optional
  fields. The limit now grows with the sources that repeat a shape.
- Caching the reader's arrays, peeling the root node and a shortcut for columns with one model gained 5% together, and were dropped.

What remains on the reference corpus is about 24 symbols per document at 30 ns each: 40% of it entropy decoding, and the rest spelling.
Encoding has a flat profile. Splitting sources takes 23%, hash lookups 14%, and no other step over 5%. The time follows the number
of fields, so `wide` takes three times the CPU of rows. Not tried: interleaving two rANS streams, and spelling a column's values in batches.
