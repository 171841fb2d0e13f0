# Gets from a mapping, and the rest of the gap to 0.3.0

A get from sealed columns reads one page per column. In an `_mget` of uniform keys, those system calls were over a third of the `get` threads, which took 84 µs per document against 51 in release 0.3.0, in consecutive runs on a busy machine.

`HotFileReader` maps a segment after 16,384 page reads. A fault on a cold page reads ahead and delays every safepoint, so the mapping is used only while all of the file is in the page cache, which is checked every 16,384 reads.

Side by side on four cores, with 500,000 keys and 8,000 documents/s offered, the `get` threads took 80 µs instead of 122. That is one pair. Neither generator finished its last check in time, and the other threads were 6% cheaper too, so the gain is about 30%.
A run of the new build alone, with 12 mapped segments per node, had no wrong answer in 520,000 documents. The change costs one mapping per hot segment, and none while mappings are scarce.

## Against 0.3.0

| µs per document, without compilers | Now | 0.3.0 | |
|---|---|---|---|
| `overwrite` at 50,000 documents/s | 40.2 | 44.3 | One pair of consecutive runs at 4ccb6ef9, within the noise. Compaction took 4.7 against 7.7, and indexing with its merges 10.1 against 10.5. |
| `overwrite` at 12,000 documents/s | **55.4** | 41.5 | Side by side at ba9f69fa. Compaction took 13.3 against 4.8, and sealing 3.9. A window of 40 s holds few compactions, so it depends on where they fall. |
| `_mget` of uniform keys | 118 | 98 | Before the mapping; 22,000 of 25,000 offered documents/s |

Two more pairs, for `overwrite` and `scattered-ids`, ran beside a full build and did not hold their rates. In the first, both builds reached their limit of indexing backlog, and this one acknowledged 8,500 documents/s against 14,500. `dense-client-ids`, `get-uniform` and `catch-up` were not measured. **So the target of no more CPU than 0.3.0 is not shown for any of them, and overwrites got no change of their own.**
What remains of a get is zstd on one page of each text column, and ordinals that are decoded by the page ([636](636-gets-and-overwrites-on-columns.md)).
