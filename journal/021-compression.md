# Compression level and block size

Blocks of 32 KiB at zstd level 1 halve the cost of a get for 5% more bytes than blocks of 64 KiB.

`StorageBenchmark` showed 78–89 µs per uncached get, nearly all of it in decompressing one 64 KiB block.
`CompressionExperiment` (run as in [020](020-write-ahead-log.md), without arguments) compares the options on generated
reference documents. Ranges are over three runs on a busy machine.

| Block | Level | Bytes per document | Compression, µs per document | Decompression, µs per block |
|---|---|---|---|---|
| 8 KiB | 1 | 154 | 2.2–2.7 | 12–15 |
| 16 KiB | 1 | 138 | 1.8–2.2 | 20–24 |
| **32 KiB** | **1** | 129 | 1.7–2.0 | 36–42 |
| 64 KiB | 1 | 123 | 1.7–2.0 | 69–80 |
| 256 KiB | 1 | 117 | 1.9 | 240–246 |
| 32 KiB | -1 | 176 | 1.6–2.1 | 30–37 |
| 32 KiB | 3 | 125 | 2.3–3.3 | 37–47 |
| 32 KiB | 6 | 121 | 8.1–9.8 | 39–50 |

Level -1 saves no measurable CPU and adds 36% to the bytes. Level 3 saves 3% of the bytes for 40 to 60% more CPU. Below
32 KiB, bytes grow faster, and each is sent twice and written six times. [Entry 122](122-storage-cpu.md) tries dictionaries and match lengths.
