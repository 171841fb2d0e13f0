# Shorter columns and entries, cold reads, and the CPU of the new index

**Not on main;** the code is in commit 3c681986. It belongs to the storage and write path of that commit, which the column engine replaces or reuses.

The index takes 45.3 bytes per document on the reference corpus and 30.9 on container logs, for targets of 45 and 30. Indexing CPU did not fall, except on container logs: merges
cost up to twice as much. A cold rare-term search reads 0.1 MB of a segment instead of 16. The method is in entry 520.

## Smaller encodings

They affect separate structures, so the rows add up.

| Change | Reference | Container logs |
|---|---|---|
| A block with runs refers to an earlier column's run starts, if those include its own | 0 | 3.6 |
| A block with up to 16 distinct values stores ranks; a range of status codes takes 0.44 ms for 0.69 | 0.6 | 0 |
| 64 terms per block for text, and a term's only occurrence in 1 to 4 bytes; with runs processed once, which changes some templates | 0.7 | 0.3 |
| Not attributed: smaller fields | 0.1 | 0.4 |

A fixed split of 24 bits for the document and 7 for the position made 10 KB documents larger (3,550 bytes for 3,442). The split now depends on the field: 3,302.

One column of pods with a table per field was not built. It would save about 5 of the remaining 6.9 bytes, but a field must be known to depend on another before either is written.

## What remains

| Reference | Bytes | Container logs | Bytes |
|---|---|---|---|
| `message`: terms and postings, mostly random numbers | 18.6 | `message`: terms and postings, mostly timestamps and numbers | 13.9 |
| `message`: templates and their index | 4.2 | `message`: templates and their index | 3.4 |
| Seven keywords | 10.5 | 46 other fields | 6.9 |
| Four numbers | 8.1 | `log.offset` | 2.6 |
| `trace.id` | 3.9 | `message.keyword` | 4.2 |

Groups for templates would reach 44.6 and 30.1, at two to three times the CPU for filters on a token (entry 521). The sources take 43 and 12 bytes, less than planned, so searches kept their speed.

## Other data, and CPU

Both builds ran at the same time, three times in one process; the table has the last two runs. The load average was 35 to 55, and an earlier pass had equal build times on most shapes.
"Build" includes decompression and parsing. "Merge" is one merge of all segments. The two corpora have other seeds than during development.

| Data | Bytes: before | After | Build, µs: before | After | Merge, µs: before | After |
|---|---|---|---|---|---|---|
| Reference corpus | 89.0 | 45.5 | 3.4, 3.0 | 3.8, 4.1 | 0.9, 0.8 | 1.5, 1.6 |
| Container logs | 81.0 | 29.8 | 10.1, 10.4 | 8.2, 7.3 | 1.7, 2.1 | 1.7, 2.0 |
| `bench` reference | 97.8 | 60.9 | 4.6, 4.9 | 5.6, 4.5 | 1.7, 1.5 | 2.2, 1.7 |
| The same without a mapping | 222.8 | 98.3 | 8.4, 9.2 | 7.8, 7.7 | 2.4, 3.9 | 3.0, 3.1 |
| `small` | 28.6 | 11.1 | 0.8, 1.0 | 1.0, 1.0 | 0.3, 0.3 | 0.5, 0.4 |
| `unicode` | 102.6 | 62.9 | 4.7, 4.7 | 5.5, 6.6 | 1.7, 1.0 | 2.6, 3.0 |
| `nested` | 118.2 | 79.1 | 5.0, 6.2 | 6.2, 6.6 | 1.6, 1.9 | 2.0, 2.9 |
| `wide` | 354.8 | 271.4 | 18, 18 | 18, 17 | 4.1, 4.2 | 5.7, 5.4 |
| `large` | 3,442 | 3,302 | 197, 189 | 215, 228 | 32, 34 | 50, 40 |
| Sentences | 45.4 | 45.3 | 2.2, 2.2 | 2.4, 3.0 | 0.6, 0.6 | 1.3, 1.4 |
| The same without a mapping | 146.4 | 49.6 | 3.3, 2.8 | 2.7, 3.0 | 1.2, 1.3 | 1.6, 1.5 |
| `bench` reference in segments of 250, with all merges | 103.9 | 65.6 | 7.0, 5.5 | 8.6, 8.2 | 6.3, 5.6 | 9.5, 10.1 |

The expectation that templates would save most tokenizing was wrong: a message must be tokenized to find its template. Only a value that equals its predecessor is skipped, which helps container logs.
A build spends 23% on looking up terms, 12% on decompression, 13% on writing terms and 12% on templates and inversion. A merge spends 84% on text: 20% on ordering terms, 22% on decoding them twice,
and 13% on hashing occurrences. Hashing keywords removed their sort and merge, and finding templates took that gain back. The next step would be to take the templates from the source codec, which already splits each message.

## Cold reads

One segment of a million reference documents, evicted from the page cache, on a disk with 8 MiB of read-ahead. The sources were in memory.

| Search | Before, KB | After |
|---|---|---|
| Opening the index | 4,104 | 8 |
| A trace id that is absent; present | 16,384; 16,384 | 48; 112 |
| A rare token | 16,384 | 180 |
| Newest hits of a token | 16,384 | 596 |
| Histogram of a host in 261 documents | 11,504 | 3,904 |
| `*ab12*` on `message` | 48,288 in 182 ms | 18,980 in 135 ms |

Mappings are advised as random. The first use of a checksummed page requests it in one read, and after a run of verified pages up to 1 MiB more. A hash lookup starts at its interpolated block,
which took the absent id from 100 KB to 48. The histogram shows the cost of groups: a term in scattered documents reads most of its column.
