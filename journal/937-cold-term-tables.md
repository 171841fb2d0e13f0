# Term tables of tails are cold

A term table grows beyond 8,192 slots only with its lookups, which saves 5% of indexing. No larger item was found, so the indexer does not reach the goal of 26 µs per document by itself.

Term lookups were half of parsing on 20 machines. [811](811-indexing-cpu.md) found no cache misses in them, but it built one segment at a time. A searched node visits each of its tails about once a second.

## Method

One thread appended mixed documents in steps of 3,000, wrote 32 MB elsewhere between steps, and then wrote the segment. The builds alternated in class loaders of one JVM, 50 to 70 times.
The figures are median ratios of thread CPU for 36,000 documents, which took 2.9 µs to parse and 2.4 to write.

| Variant | Parsing | Writing | Total |
|---|---|---|---|
| The same build again | 0.99 | 1.01 | 1.00 |
| At most 16,384 slots | 0.91 | 1.03 | 0.96 |
| At most 8,192 slots | 0.85 | 1.08 | 0.95 |
| Read the table in order before each step | 0.95 | 0.99 | 0.97 |
| Load the slots, offsets and bytes of long terms in loops of their own | 0.91 | 1.01 | 0.96 |
| The last two together | 0.89 | 1.00 | 0.94 |
| One slot per 64 lookups, from 8,192 to 32,768: chosen | 0.83 | 1.09 | 0.95 |
| That, with the loops for long terms | 0.82 | 1.09 | 0.94 |

The chosen variant is three lines, and lets a large vocabulary have the full table. Its total was 0.97 for 5,000 documents, and for 200,000 of the reference shape. The index has the same size. Prose was not measured.

## What stands in the way

| Documents per segment | 8,000 | 16,000 | 17,000 | 27,000 | 50,000 | 200,000 |
|---|---|---|---|---|---|---|
| Writing, µs, in one noisy run | 3.8 | 3.8 | 3.6 | 3.0 | 2.8 | 2.8 |
| Index bytes | 151 | 123 | 93 | 90 | 84 | 82 |

So segments larger than today's gain little. In writing, the largest item is the system call, at a tenth, and no method has over 6%. In parsing, zstd has 11% and tokenizing 9%.
Documents with client ids take 7 to 10 µs to parse, as rows in steps of 60, which is 0.6 µs per document of the mixed traffic.

Pulled segments cost replicas 1.7% of the nodes' CPU for new page cache. Direct I/O was not tried: a promoted replica would then read its whole index from the disk.
