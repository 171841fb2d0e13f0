# Storing each value once

The index takes 6.1 bytes less per document on the reference corpus, and 7.7 less on container logs. Wide numbers are read from the stored columns. **Keyword ordinals and dates stay in the segment,** and keywords
share them with each other. A first scan of an omitted number takes 3 to 4 ms per million documents longer; a repeated one does not.

## Where the bytes were

Bytes per document, in segments and sealed batches of 200,000.

| Reference corpus | Terms, postings | Group index | Values | Sealed column | Index now |
|---|---|---|---|---|---|
| `message` | 20.5 | 2.0 | 1.8 | 14.6 | 24.2 |
| `trace.id` | 3.9 | | | 16.0 | 3.9 |
| `user.id`, `url.path` | 1.2 | 2.0 | 3.9 | 4.4 | 7.1 |
| Five other keywords | 0.1 | 0.9 | 3.2 | 3.1 | 4.2 |
| `event.duration`, `http.bytes` | | | 6.1 | 5.3 | **0.04** |
| `@timestamp`, status, `_seq_no` | | | 2.1 | 1.9 | 2.1 |
| Total | 25.6 | 4.8 | 17.1 | 45.6 | 47.5 to **41.5** |

| Container logs | Terms, postings | Group index | Values | Sealed column | Index now |
|---|---|---|---|---|---|
| `message` and its keyword | 20.6 | 1.4 | 1.8 | 6.3 | 23.9 |
| `log.offset` | | | 2.4 | 1.4 | **0.02** |
| 50 other fields | 1.2 | 1.8 | 4.8 | 1.5 | **2.4** |
| Total | 21.8 | 3.2 | 9.0 | 9.2 | 34.0 to **26.3** |

## Decisions

| Field kind | Chosen | Why |
|---|---|---|
| Wide integers and decimals | Read from the sources: 6.1 and 2.4 bytes | The figures below |
| Dates | Stored: 1.5 and 0.04 bytes | Nearly every search reads them, so the 3 ns would apply to all. On object storage each block would be two dependent reads. Not built. |
| Numbers with few values, runs or a slope | Stored | They take under a byte, and filters compare them a word at a time. |
| Keywords that a keyword determines, and texts | A table from the key's ordinals, and one header for a constant column: 5.3 bytes on container logs | No read leaves the segment. The sealed block has the same device. |
| Other keywords | Stored: 7.2 bytes on the reference corpus | Not built. A sealed block numbers its dictionary by first appearance, and each copy may cut its blocks differently, so no table can be stored: a search would decode each block's dictionary and look up every entry. For `user.id` that is about 10,000 lookups per block, or an estimated 100 ns per document, and a rare term, which now reads one page, would decode a dictionary for each of its blocks. |

**What may be omitted is tested, not derived.** The first plan was to track in the parser whether each value is verbatim, as hashed keywords do. Coercion, variants, `copy_to`, `null_value`, integer ranges and
the limit of a document would each have needed a rule, and one missing rule would leave a field unreadable for good. The writer instead reads each block through the reader that searches use, and compares. So one odd document costs one
block, not the field. The test also demands that the document has exactly one scalar at the path, which makes the value independent of any later encoding: rows and columns of text are parsed, slowly.

A key must be written before the fields that it determines. Entry 523 gave up on that; writing the keywords with few terms first, the most first, is enough. Deferring all columns and refining a synthetic key would also
find fields that no single keyword determines, but holds them all in the heap.

## Search CPU

ms per search of 3M documents on three nodes, the median of three means of 15. Both builds ran at the same time, on a machine with a load average of 40 to 85. Each request had another time range.
The two pairs of the reference corpus ran at different times; rows that the change cannot affect differ by up to a quarter within the second.

| Reference corpus | Before | Uncached | Before | Cached |
|---|---|---|---|---|
| Count of a range of `event.duration` | 28 | 32 | 25 | 15 |
| Newest 100 in a rare range | 41 | 47 | 37 | 28 |
| Sort by it | 19 | 24 | 16 | 13 |
| `stats` of all | 18 | 27 | 14 | 12 |
| `avg` for one host | 17 | 28 | 13 | 15 |
| `avg` per hour for one service | 22 | 32 | 18 | 17 |
| Percentiles by service | 403 | 406 | | |
| Unaffected: a histogram for one service | 14 | 14 | 15 | 11 |

| Container logs | Before | Uncached |
|---|---|---|
| Count of a range of `log.offset` | 15 | 25 |
| `stats` of all | 16 | 28 |
| `avg` for one application | 13 | 22 |
| Terms of namespaces and applications, which share a key | 62 | 64 |
| A histogram for one namespace | 13 | 12 |
| Newest 100 of one application | 9 | 10 |
| Count of an application and a namespace | 9 | 9 |
| Top scores of a namespace as text | 15 | 12 |

The cache was not planned: 3 ns per value seemed small, but it is 1.6 to 1.8 times a search that does nothing else. It holds 4 bytes per value in the 1/32 of the heap that segments' results already had,
so **a scan of more than about 8M values per GB of heap stays at the uncached cost.** Of that cost, unpacking was 35%, reading the file 17%, and finding the batch and its directory 17%.
Unpacking several values per load came before the run on container logs, and shows no gain in it.

## Ordinals in the sealed block

Since the index keeps its ordinals, the sealed ones were made smaller: a tier of 2 bits marks a first occurrence, or selects one of three widths. The sources take 44.3 bytes for 45.5 on the reference corpus, and 93.2 for 94.5 on `bench`.
Sealing took about 0.1 µs more on `bench`, and a sealed get 1 to 8 µs more. A Huffman code of the widths would save about 0.5 bytes more by its entropy, and was not built. Numbers keep plain packing, because searches scan them.

## Totals

`scripts/measure-disk` on 3M documents, in bytes per document and copy. The second row also has the hashed tokens of text fields.

| Sources + index | Reference corpus (target 70) | Container logs (target 25) |
|---|---|---|
| Omitted numbers and shared ordinals | 45.6 + 41.5 = 87.1 | 9.3 + 29.2 = 38.5 |
| Also tiers and hashed tokens | 44.4 + 28.8 = **73.2** | 9.3 + 14.3 = **23.5** |

The reference corpus misses its target by less than its keyword ordinals. The OpenSSH lines were not measured.

Indexing takes as long as before. The lowest of eight runs on 200,000 documents, in µs and (index bytes), before and after: reference corpus 2.7 (47.5) and 2.7 (41.4), container logs 3.0 (33.5) and 3.0 (25.9),
`nested` 4.0 (78.3) and 3.9 (72.3). `wide` gains nothing: 21.8 (269.6) both times. The expected gain from writing fewer columns did not appear.

## Remaining costs

- One number with an exponent turns its sealed column into text, so the omitted blocks among those 32,768 rows are parsed. That was not timed.
- Numbers in the unsealed group of a shard need one directory per request.
- Fields that only some documents have still store the document of each value, also where a key has the same list.

A later run on an idle machine with eight cores gave 79.0 and 24.9 bytes, with an index of 34.6 for the reference corpus. The cause of the difference was not found. One candidate is that more indexing threads each get less memory, and write segments that are too small for hashed tokens.
