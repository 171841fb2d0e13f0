# Verifying a sealed block by columns

Sealing takes a third less CPU on text without templates, and a tenth less otherwise. A get of one document takes about a quarter less, except of recent container logs.

## The proof

Entry 630 rejected a comparison of columns because it misses a bug of the merge. That holds only if the comparison uses the merged table. `ConcatenationVerifier` compares the decoded block with each input table, and derives the
correspondence of skeletons and columns itself. A page that was copied is compared as stored bytes.

| Could go wrong | Found by |
|---|---|
| The merge or the encoder changes a value, a literal, a row or the order | The comparison |
| The block decodes by columns, but breaks an assumption of the assembler | Explicit checks of key columns, dictionary pages and the longest source |
| The splitter is wrong, for sources that were rows | Such a block is still assembled whole, and compared by digest |
| The decoder of whole columns is wrong, on both sides alike | Only the smallest input is assembled and compared by digest. **A decoder bug that spares that input would now pass;** the earlier proof found it. |

Digests per page were not built. They need a new format and CPU on the coordinator, and a page of another encoding must be decoded anyway.

## Figures

One thread sealed 200,000 documents from requests of 1,000, 14 times, and then read 5,000 random sources from memory, 8 times. Both builds ran at the same time on a loaded machine. The table has the lowest of the later rounds, in µs.

| | `bench` | Reference | Container logs |
|---|---|---|---|
| Seal, before | 1.40 | 3.35 | 1.47 |
| after | 0.98 | 2.97 | 1.34 |
| Verification's share, before; after | 47%; 21% | 30%; not profiled | 28%; 25% |
| Get from a request, before; after | 64; 48 | 55; 40 | 33; 34 |
| Get from a sealed block, before; after | 58; 43 | 53; 35 | 29; 22 |

Two smaller changes are included. A column that had templates in the previous block is not sampled again, which was 5 to 7% of the profile on the two corpora. Integers are unpacked several per load, which was not timed by itself.
On container logs the comparison saves almost nothing: decoding the templates is the cost, and the assembler already copied the pod's fields in one piece.

A get decodes only its own integer, id or dictionary entry from the first page that it needs. What remains is zstd on one page of text.

Through HTTP, one alternation with release 0.3.0 on four shared cores, at a load average of 60 to 90: `mget` took 33.7 µs of CPU per document for 32.4, at 39,000 documents/s for 59,000. `overwrite` took 40.4 µs for 25.5, at
121,000 documents/s for 156,000. `get-uniform` was not repeated.

## Not done

- **Sealing and indexing in one pass.** Loading and merging the columns, which is all that the two have in common apart from text, is 13 to 29% of sealing, or 0.2 to 0.4 µs. The indexer runs on a search's demand and the sealer on size,
  so sharing would hold decoded columns for a minute. The sealer's templates split at digits and the index's at tokens, so neither can serve the other as it is.
- **Overwrites.** In `overwrite`, compaction is 31% of the threads' time and sealing 17%. A request with one refused item has a source without an operation, so its block is assembled and split again, and each replica assembles it for the digest.
