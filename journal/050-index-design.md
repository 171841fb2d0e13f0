# Search index design

Segments written directly from a sorted batch cost 5.1 to 6.1 µs and 104 bytes per document, against 31 to 34 µs and 146 bytes with Lucene's `IndexWriter`, and give the same hits and scores.

## Problem

The target leaves about 20 µs for all indexing of a document on three copies. The baseline used `IndexWriter.addDocument`, which
needs more than that for one copy.

## Designs

All four share the JSON parser. The first three are in `io.seqstore.benchmarks.experiments.indexing`.

| Design | How |
|---|---|
| `add_document` | The baseline: postings and doc values, no stored fields or points. |
| `keyword_columns` | The same, with keywords as doc values only. |
| `add_indexes` | Each batch is inverted in flat arrays, then written and merged in Lucene's format. Its cost includes writing the intermediate segment. |
| `segments` | The same inversion, written in an own format that is presented as a Lucene `LeafReader`. |

`IndexingComparison --runs 4 --searches` runs them alternately on one thread; the first round is warm-up. CPU includes
decompression, merges and the commit. The machine (32-core AMD EPYC) had a load average near 80, so CPU times are high and search times,
which are wall-clock, are noisy.

| | `add_document` | `keyword_columns` | `add_indexes` | `segments` |
|---|---|---|---|---|
| µs per document, 1,200,000 documents, refresh per 50,000 | 34.0, 31.4, 31.6 | 28.3, 27.4, 31.4 | 20.7, 20.2, 17.4 | 6.1, 5.5, 5.1 |
| µs per document, 200,000 documents, refresh per 250 | 98, 107, 111 | 87, 84, 88 | 98, 97, 96 | 12.5, 12.3, 12.7 |
| Bytes per document | 146 | 111 | 146 | 104 |
| Segments | 3 | 3 | 3 | 12 |
| Rare keyword, ms | 0.006-0.008 | 6.7-14.9 | 0.008 | 0.008-0.011 |
| Common word, top 10, ms | 0.12-0.21 | 0.18-0.23 | 0.19-0.24 | 0.24-0.50 |
| Phrase, top 10, ms | 31-89 | 24-38 | 34-47 | 21-43 |
| Word and keyword, count, ms | 0.6-0.8 | 2.6-5.1 | 0.7-0.8 | 1.1-1.7 |
| Numeric range, count, ms | 10-12 | 6-12 | 7-13 | 3-7 |

After a failover, the promoted copy must index its backlog before it answers, so that delay follows the first row: for a full batch of 120,000
operations it is, by calculation, 0.7 s of one thread against 3.8 s. [052](052-segment-sharing.md) has a measurement.

## Choice

`segments`. It loses up to a factor of two on searches that take about a millisecond, and it is some 5,000 lines that Lucene would otherwise provide.
`LuceneEquivalenceTest` compares its terms, postings, values, hits and scores with those of `IndexWriter`.

## Wrong guesses and later changes

- I expected columns without postings to be the cheap way for keywords. They saved about a tenth of the CPU.
- Merging was first allowed to end with a merge of three or four large segments. Waiting for up to 32 inputs, so that one merge is final,
  took 30,000-document refreshes from 6.3 and 6.7 µs to 5.6 and 6.1, for 20 segments instead of 12 at 3,000,000 documents.
- Bitmaps for dense postings blocks, as Lucene has, were meant to close the gap on conjunctions: 0.8 to 1.3 ms against 0.9 to 1.0 at 600,000 documents.
  Dropped. That query probably advances one document at a time, which decodes the block anyway.
- The first checksum design had one CRC per field. The first search after a restart would have read all of `message` from disk, so checksums are per page.
- Ids are not indexed. An `ids` query asks the store's id index, and walks back to the view's sequence number. That walk lost a document that
  was deleted and created again during a scroll, because a creation does not name its predecessor; such ids now take a scan of the later operations.
- One valid 3.9 MB document with 330,000 keys under a 1,000-character name put 330 MB into `_ignored`, and exhausted the heap on every start.
  A document's indexed bytes are now bounded by a multiple of its size.
