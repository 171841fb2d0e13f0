# Sealed ranges

**Not on main;** the code is in commit 3c681986. It belongs to the storage and write path of that commit, which the column engine replaces or reuses.

Stored documents take 43 and 11.5 bytes instead of 126 and 83, for about 11 and 7 µs of CPU per document over three copies.

## Problem

Row segments were 126 of the 225 bytes per document and copy on the reference corpus, and 83 of 304 on container logs. The column
codec needs megabytes of documents at once, and an average shard takes a minute to collect 8 MiB.

## Design

| Question | Choice | Rejected, without building it |
|---|---|---|
| The file | A range is one more kind of entry in the existing segment. File copy, scrub, manifest, digests and salvage needed almost no change. | One file per range: 6,000 files per 10 GB copy, all listed in every manifest |
| Where rows wait | In the heap. The log already makes them durable, and its 256 MiB cover three minutes of an average node. | A row segment first, which writes each document a third time |
| The commit | The range is synced and published, and the next ordinary flush commits it. From half of the log's size, that flush directly follows a range. | A manifest per range |
| A range that ends within a row segment | The segment gets a `minSeqNo`. | Rewriting its remainder, which is quadratic in a backlog |
| Catch-up | Nothing above the retention floor is sealed. | Sending ranges: it changes the replication protocol, and a range holds operations that the copy did not miss. |
| Shards with few writes | When idle, a small range in its own file, encoded again whenever it can grow by a quarter | A timer on the age of rows |
| A range that fails its own verification | Its rows go into the sealed segment as batches. | Stopping the copy's sealing, which needs state and a way to resume |

Operation metadata is one flag byte and only the values that differ from a bulk of generated ids. `SealedRangeTest` bounds it to
10, 1.7 and 0.6 bytes per document for bulks of 1, 10 and 100. Eight of the ten are the request id's random bits.

## Measurements

Three nodes, three shards, three copies, 2M documents in bulks of 1,000, one run each. Bytes per document and copy once
idle, and after `_forcemerge` in parentheses. The search index shrank through separate work.

| Corpus | Build | Documents and ids | Search index | Total | Bytes written, all copies |
|---|---|---|---|---|---|
| Reference | 0.1.0 | 126.2 | 98.6 | 224.8 (222.2) | 1,086 |
| Reference | Sealed | 43.4 | 52.2 | 95.5 (89.2) | 734 |
| Container logs | 0.1.0 | 82.7 | 221.2 | 303.9 (300.3) | 1,618 |
| Container logs | Sealed | 11.6 | 37.8 | 49.4 (43.9) | 506 |

Bytes written fell by a third and by two thirds. On the reference corpus the log alone takes about 380, and the ranges 130.

`SealingBenchmark DIRECTORY FILE 1000 generated`, thread CPU time on a busy machine, last two repetitions:

| Corpus | Encoder, µs | Each replica, µs | Rows only, µs | Replay to a new copy, µs | From rows |
|---|---|---|---|---|---|
| Reference | 7.3–7.5 | 1.7–2.0 | 0.3–0.6 | 2.2–3.8 | 0.03 |
| Container logs | 4.6–4.8 | 1.2 | 0.2 | 1.7–2.1 | 0.03 |

In one run of `steady`, the sealing threads took 12.9 µs per document and wrote 256 bytes, which is three ranges and almost no rows.
The documents of `seqstore bench` have words in random order and compress less: 83.5 bytes against 134 as rows, and 179 with the search
index at the end of that run, against about 240 in 0.1.0.

With an empty page cache and 8 MiB of read-ahead, a get read 64 to 88 KiB and a rare-term search 204 to 220 KiB. Ranges are read with
`pread`, whose random reads get no read-ahead. Before the search index advised its mappings, that search read 33 MB.

## What went wrong

- **The estimate of the CPU was half the truth.** The prototype's 2 µs to encode and 0.5 to decode became about 4 and 1.3 in Java.
  [511](511-shared-ranges.md) has what was done about it.
- **Catch-up became slower although it sent the same rows:** 3.4 s for 1.38M operations, against 2.3 s in 0.1.0. The retention floor follows the returning
  copy, so the primaries sealed just behind the replay. With a pause until 15 s after the catch-up it took 2.1 s. These are single runs of builds that
  differ in other changes too.
- **Summing the unwritten batches on each pass** took 1.4 µs per document with client ids, in cache misses. Each entry now has a running total.
- **Seeds were a weak test.** The four sealing mutations needed up to thousands of seeds, so scripted scenarios catch them.

## Not done

A new copy replays decoded batches and then encodes them itself, which costs about 10 µs per document over both nodes. Sending the ranges would
avoid nearly all of it. Snapshots store rows for the same reason.
