# Four more attempts on the indexing hot path

None of four changes made segment building faster, so none was kept.

Finding token boundaries takes about 1.7 ns per byte, far more than its instructions suggest. I guessed that loads were waiting for earlier
stores whose addresses depend on table lookups. The method is that of [051](051-index-hot-path.md), with two rounds; the changes are cumulative.

| Change | CPU against the original: reference | 10 KB |
|---|---|---|
| Collect boundaries as bits in a register, and store them afterwards | 1.02 | 1.05 |
| Look up 64 terms without a branch, then handle the misses | 1.07 | 1.09 |
| Keep the term encoder's position in a local; pack four narrow values at once | 1.00 | 1.10 |

Transparent huge pages, in a separate process, took 212 and 217 µs per 10 KB document against 194 and 219.

The guess was wrong. The profile of reference documents is: term table 19%, merging 19%, writing terms and postings 14%, zstd 12%,
sorting 7%, tokenizing 7%. The Vector API could remove most of the last item, but it is an incubator module, and was not tried.
