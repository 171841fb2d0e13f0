# Indexing column by column

A column block is indexed without JSON: each path is resolved once, each dictionary entry is converted and tokenized once, and values are appended in runs. Container logs take a third of the time of release 0.3.0.
Documents whose cost is one unique message gain little, and the prototype's cost is missed. Rows keep their scanner.

## Method for entries 650 to 653

One thread built segments of 200,000 documents in memory from batches of 1,000, with the server's JVM options. Release 0.3.0 built segments of 50,000, and its merges (about 1 µs per level, entry 523) are not included.
The builds ran alternately in one process, four to seven times after two warm-ups. Times are the thread's CPU, as the median and range. The 32-core machine had a load average of 50 to 170, at which one loop varies by half.

| µs per document (index bytes) | 0.3.0 | The encodings of entries 520 to 523, from rows | From columns |
|---|---|---|---|
| Reference corpus | 2.8, 2.5–3.0 (94) | 3.4, 3.0–3.5 | 2.7, 2.6–2.8 (47.5) |
| Container logs, no mapping | 7.5, 7.1–7.9 (89) | 5.6, 5.1–6.2 | 2.2, 1.9–2.2 (33.5) |
| `bench` reference | 3.5, 3.2–3.7 (105) | 4.0, 3.7–4.2 | 2.9, 2.6–3.2 (62) |
| The same, no mapping | 5.9, 5.5–6.8 (232) | 6.7, 6.1–7.0 | 4.2, 4.0–4.4 (100) |
| `unicode` | 4.2, 2.9–4.3 (109) | 4.2, 4.0–4.7 | 3.7, 3.0–4.4 (62) |
| `nested` | 4.4, 4.4–4.7 (124) | 5.0, 4.8–5.6 | 3.4, 2.6–3.7 (78) |
| Mixed | 3.5, 3.0–3.7 (92) | 3.8, 3.1–4.1 | 2.7, 2.4–3.3 (52) |
| Prose | 1.0, 0.9–1.2 (34) | 1.2, 1.1–1.4 | 1.3, 1.0–1.4 (31) |

| From rows | 0.3.0 | Now |
|---|---|---|
| Reference corpus | 3.0, 2.9–3.1 | 3.9, 3.6–4.1 |
| Container logs | 8.5, 8.3–8.8 | 6.3, 5.8–6.8 |
| Odd | 9.4, 8.2–9.7 | 11.8, 9.8–12.9 |

The best single runs of the first two corpora from columns were 1.8 and 1.7 µs. So mixed shapes miss the gain of 2 times, and odd documents the limit of 1.2 times, unless the merges of 0.3.0 are counted.

"Mixed" is the reference corpus with five optional objects, arrays, nulls and 20% non-ASCII messages. "Odd" has 4 to 15 of 400 keys in random order, each with a random one of five types. "Prose" is 200,000 distinct sentences from the JDK's Javadoc.

## Design

The rules stay in `PathResolver`, `ValueIndexer` and `ValueEncoder`. The first value of a column goes through them, in document order, so types are proposed as before. If the path then has a plain field, the column is bound:
a second encoder with a recording sink converts each entry, and the builders get arrays. Integers, timestamps and verbatim strings skip even that. A value that an encoder refuses sends its row through the rules again.

Rows are appended column by column only where that cannot change the result: each field has one column, no value is refused, and no document can reach its limit. `copy_to`, flattened keys, variants and untyped values
are indexed by row, but their other columns stay bound.

`ColumnIndexingTest` compares the collected fields and the proposals with those of the row scanner, on random shapes and mappings. It found a skipped column that was inferred from a deeper, earlier leaf.
It fails if two columns of one field are appended as a run, or if a length is miscounted by one; the latter only after its second case got more seeds.

Two differences remain, both at limits. A null at a path without a type is not counted towards the size of its document in a run. And columns do not tell `[{a},{b}]` from `[{a,b}]`, so consecutive refused objects at one path count once towards the 1,000 ignored values of a document, and `_ignored` can have more paths than for the same row.

## Options

| Option | µs per document | Verdict |
|---|---|---|
| Split rows into columns, and delete the scanner | Reference 4.5 for 0.3.0's 2.8; odd 21 for 8.0; container logs 3.6 for 7.0 | Built first, and rejected. Splitting and finding dictionaries cost 1.4 µs where scanning costs 0.5, and with unique keys every column is built for a few values. |
| Runs of one skeleton only, and other rows value by value | Mixed 3.2 for 0.3.0's 2.7 | Built first. One lookup at a time waits for each cache miss, and one text at a time does not fill a page. |
| Runs of any skeletons, with the row of each value | Mixed 2.0 for 2.4 | Chosen. |
| Look up each text of a row in a table of strings | Odd 13.3 for 11.8, in one process | Replaced by a comparison with the previous string. |
| Convert and intern a whole column in advance | | Not built. A value that is then not indexed would leave a term without documents. |

The first three rows are the best of four to six runs in separate processes.

With bulks of 100 and 25, the reference corpus takes 2.6 and 3.3 µs (0.3.0: 2.8 and 3.1), and container logs 2.7 and 4.1 (7.5 and 7.2).

## What remains

On the reference corpus: term lookups 23%, sorting and writing terms 20%, tokenizing 11%, decoding columns 11%, templates and inversion 11%, keywords' columns 8%.
The prototype has no norms, templates, impacts or group index, and writes no column for a dynamic text field. Container logs spend about 18% on writing 54 columns that consist of runs.
