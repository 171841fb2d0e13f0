# The indexing hot path, change by change

Cache misses, not instructions, limit segment building: overlapping them gained 17%, packing hexadecimal terms saved 16% of the bytes, and five other ideas gained nothing.

## Method

The machine was shared, and the same code took from 4.4 to 9.3 µs per document depending on its neighbors. Consecutive runs
could not resolve a 10% change. So each variant was loaded into one JVM through its own class loader, and the variants took turns
every 25,000 to 50,000 documents; thread CPU time was summed over 3 to 6 rounds after a warm-up. Identical code still differs by
up to 4% between class loaders, because each is compiled separately. Documents are those of `seqstore bench`.

## First profile

I had estimated 3 µs per document from instruction counts, and measured 6.3 to 10.2. Part of that was the machine: zstd took
0.7 µs against 0.35 in the roofline. But 38% of the samples were on five loads: the term table's slot, a long term's bytes, and
the offset and bytes of each term when it is written in sorted order.

| Change | CPU against the previous variant | Kept |
|---|---|---|
| Load 128 sorted terms in a branch-free loop before writing them | 0.87 | yes |
| Load all of a document's table slots before resolving any; stage 64 keyword values for the same purpose | 0.95 | yes |
| Term cache of 16,384 or 131,072 slots instead of 32,768 | 0.96, 0.96 (both "better": noise) | no |
| `Arrays.sort` (AVX-512) instead of the radix sort; radix sort from 256 entries instead of 2,048 | 0.97; 1.02 | no: the intrinsic needs AVX-512 |
| Second-chance bit, so that unique terms do not evict common ones | 0.99, 0.99 | no |
| A further pass that prefetches long terms' bytes | 1.02, 1.10 | no |
| Loser tree on 14-byte keys instead of a linear scan of 8-byte keys | merges 0.90, 0.92 | yes |
| Branch-free varints and word copies in the term block encoder | 0.98 to 1.03 | yes: the next row builds on it |
| Hexadecimal suffixes at two digits per byte | 0.96 to 1.01; 119.5 to 100.1 bytes | yes |
| Copy postings blocks from 5 occurrences instead of 48 | merges 0.90, 0.90; 1.8 more bytes | as 12 |
| Non-ASCII text mapped to ASCII equivalents instead of Lucene's analyzer | 0.60 on the Unicode shape | yes |
| `MemorySegment` instead of a `ByteBuffer` view | 1.00, 0.98; common-term search 0.33 to 0.22 ms | yes |

The profile is now flat: term table 22%, merging 21%, writing terms and postings 14%, zstd 10%, JSON 7%, sorting 7%,
tokenizing 5%. Nothing local promised more than a few percent, so the next step was to do the work less often
([052](052-segment-sharing.md)).

## Choices made without a measured alternative

- The term table is a lossy direct-mapped cache. The sort finds the duplicates that evictions cause, so the table never resizes
  past 512 KB and no input can make it probe.
- Every keyword has postings. I had planned to omit them for common terms, but writing keyword fields is 7% of the profile
  in total, and columns alone made a rare-term search about 1,000 times slower ([050](050-index-design.md)).
- Small segments are files like any other, unsynced. At 250 documents per refresh, creating, writing, mapping and unmapping them is
  17% of 15 to 17 µs per document, which is 0.07% of a core per shard at that rate. That did not justify a second kind of segment.

## Proving the tokenizer

`WordTokenizerTest` compares it with `StandardAnalyzer` on every sequence of five character classes, every BMP character in
context, and random text. Characters are classified by running Lucene's analyzer on a probe, so the two cannot disagree about the
Unicode version. The test caught one mistake: a multi-byte joiner such as `’` became three ASCII joiners, which join nothing.

## Phrases

Lucene's phrase matcher took 78 ms on these postings and 50 ms on its own (2,000,000 documents, two very common words). Intersecting
whole blocks of (document, position) pairs takes 37 ms with the same hits and scores.

## A defect in the oracle

The first run of `LuceneEquivalenceTest` failed on numeric ranges. A brute-force count showed that Lucene 10.6's own format was
wrong: with a skip index on a sparse, multi-valued column of 64-bit values it found 1,899 of 2,002 documents. The oracle now has no
skip index. The baseline commit has that defect.
