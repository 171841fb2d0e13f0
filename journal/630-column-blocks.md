# Column blocks

Sealed sources take 45.5 bytes on the reference corpus and 8.8 on container logs, where rows take 124 and 81. A write request takes 84 and 30.
Encoding with verification takes 1.4 to 1.6 times the CPU of rows, so it misses the prototype's estimate; the gain is in what reads the columns.

## Problem

Release 0.3.0 scans each document twice and stores it as zstd rows. Commit 3c681986 added a column codec behind that pipeline, which saved the disk and cost
7 to 11 µs (journal 500, at that commit). The format had to be cheap enough for the coordinator, readable without JSON, and good for any bulk.

## Design, and the options

| Question | Chosen | Rejected |
|---|---|---|
| Shapes | Skeletons are sequences of shared fragments, and a fragment predicts its successor. | Whole skeletons, as in the prototype: 40 optional fields or one array make every document a new shape. |
| Cache of shapes | One per request. The first document takes the slow path. | One per node: it needs a bound, a lock and erasure, and would save one slow document per bulk. |
| The same errors | A fragment is learned only after the validator has accepted its document, and the validator reports every error. | A second parser with the same messages. |
| Unit of sealing | Independent blocks of up to 32,768 rows, in the format of a request's block. | One directory for 200,000 rows. The encoder's heap, a cold get, a compaction and a slice would all be six times as large. The price is one dictionary per block for searches. |
| Pages | Each column by its own number of values. | Row groups: a sparse column would have a tiny page in each. |
| Verifying a sealed block | Decode once, and compare with a digest that the coordinator computed from the request. | Comparing columns misses a bug of the merge; decoding the inputs too costs 0.5 µs more. |
| A replica's proof | The digests of consecutive blocks combine: 0.01 µs per operation. | Decoding both sides: 0.6 to 0.8 µs, which rows still pay. |
| Text without templates | Sealing copies the request's zstd pages. | Compressing again: 0.6 µs on `bench`, for about 3 bytes. |
| Decoded directories | A cache whose key is the stored bytes. | A key of checksums can collide; a field of the batch has no bound. |

The rows of this table were reasoned, not built twice, except where they give a measurement.

## Figures

`ColumnBenchmark FILE 2000 10` (900 documents per request for container logs), 200,000 documents, thread CPU time with the server's inlining limits, as the range of the later rounds.
The machine had a load average above its core count, so use the ratios. `bench` has the generator's messages of random words. "Mixed" has twelve services with
optional fields, arrays, decimals, escapes, non-ASCII text, two kinds of whitespace and real log lines; "optional" has 40 fields that are each present half of the time; "unique" has ten
new field names in each document. A script generated these three, and nothing but the limits below was tuned to them.

| | Reference | Container | `bench` | Mixed | Optional | Unique |
|---|---|---|---|---|---|---|
| Bytes: rows | 123.5 | 81.5 | 134.4 | 101.7 | 89.4 | 162.4 |
| request | 84.4 | 29.9 | 97.6 | 67.4 | 52.3 | 162.4 |
| sealed | 45.5 | 8.8 | 94.9 | 23.8 | 43.8 | 162.4 |
| Validate and encode, µs: rows | 1.4–1.5 | 1.5–1.8 | 1.6–1.8 | 1.1–1.3 | 1.7–2.0 | 1.3–1.6 |
| columns, verified | 2.0–2.5 | 2.0–2.5 | 2.3–2.8 | 1.9–2.7 | 3.8–4.7 | 1.9–2.1 |
| Seal, verified, µs | 3.0–3.4 | 1.4–1.8 | 1.0–1.3 | 2.9–4.0 | 2.1–2.2 | 0.3 |
| Read every column, µs: from rows | 1.2–1.3 | 1.6–1.8 | 1.1–1.4 | 1.0–1.6 | 2.5–3.2 | 3.9–5.0 |
| from a request | 0.23–0.29 | 0.16–0.20 | 0.25–0.33 | 0.22–0.27 | 0.27–0.36 | the same |
| Scan of the sealed timestamps: ns; bytes read | 3–5; 1.8 | 5–8; 1.0 | 5; 1.8 | 19–25; 3.5 | 112–156; 14 | |
| Get, µs: rows | 25–28 | 13 | 23–29 | 29–34 | 25–34 | 24–31 |
| request | 58–77 | 40–52 | 64–78 | 48–50 | 276–341 | the same |
| sealed, directory cached | 96–151 | 60–80 | 52–69 | 180–248 | 295–441 | the same |
| sealed, nothing cached, best | 376 | 408 | 94 | 973 | | |
| Sealed get: KiB; ranges | 55; 19 | 61; 7 | 28; 18 | 121; 11 | 89; 28 | 14; 1 |

Through HTTP on one node, a get of one of 300,000 `bench` documents with client ids took 146, 153 and 154 µs of CPU in release 0.3.0, and 239 and 265 here. So
**gets are slower**, also of recent documents. Documents that do not fit pay 0.3 to 0.6 µs on the coordinator, 0.3 in sealing and 0.7 on each replica; their total cost in a cluster was not measured.

The best times of encoding, in ns per document:

| | Rows | Split and validate | Transpose, digest | Select types | Pack, compress | Verify | All | Seal |
|---|---|---|---|---|---|---|---|---|
| Reference | 1,114 | 270 | 77 | 240 | 595 | 486 | 1,740 | 2,640 |
| Container | 1,247 | 507 | 132 | 287 | 379 | 349 | 1,702 | 1,489 |
| `bench` | 1,271 | 277 | 79 | 245 | 756 | 510 | 1,936 | 1,069 |

A third of it is zstd. A block has a fixed cost of about 30 µs, so a request of 25 documents takes twice the CPU of rows, and repays that only by not being split later.

## Each change by itself

| Change | Effect |
|---|---|
| Splitting in the validator's scan, without a copy | The ratio to rows fell from 1.9 to 1.4 on the reference corpus, and from 2.3 to 1.6 on container logs. |
| Pages of 32 KiB and 256 strings, not 48 and 512 | A get from a request: 103 to 56 µs, for 7 bytes more on the wire. With 16 and 128: 41 µs, for 9 more again. |
| Copying a span of fields that change together | Container logs: verification 477 to 327 ns, sealing 1,422 to 1,210. |
| 64 entries per template page of a dictionary, not 512 | A sealed get of `bench`: 99 to 52 µs, for 0.1 bytes. |
| Value counts at every 1,024th row, and a smaller schema per block | A sealed get with optional fields: 915 to 295 µs, for 3 bytes. |
| No second attempt after validation gave up splitting | Unique shapes: from 1.65 times the CPU of rows to 1.3. |

## Wrong guesses

- Faster zstd: level -1 saves about 0.1 to 0.2 µs and adds 20 to 26 bytes, which stay on disk for text without templates. A smaller hash table was not reliably faster.
- A shorter path for short dictionary keys, one operation less in the string scan, and `System.arraycopy` for every copy each changed nothing, and were dropped.
- A block first ended by its compressed input. That does not bound the heap: compressible stack traces and arrays of numbers expand without limit. It now ends by
  values and text bytes. Sealing 80,000 container logs from rows needed a heap of 192 MiB, and now runs in 48.
- The sample that decides on templates was 128 KiB, where the encoder's rule is stricter than on a whole column. Stack traces then took 15.1 MB instead of 8.1.
  With a sample of 384 KiB and a warm-up of 96 KiB they take 9.9, so some blocks are still refused.

Not tried: skipping a repeated span in the splitter too, a type for a prefix with a number, and UUIDs as bytes before sealing.
