# The last bytes of the search index

The reference corpus takes 69.2 to 69.9 bytes per document and copy, for a target of 70, and container logs 23.1. It took 74.5 to 79.0 and 24.9. The price is about 35 µs per hit of a unique keyword,
and up to 0.3 ms per million documents for a keyword of medium frequency.

## Why the size depended on the machine

The indexing memory was divided among one thread per processor. With 4 GB of heap and eight processors, a builder had 102 MB and wrote segments of 85,000 to 95,000 documents, which are too large to be merged.

**The suspect of entry 705 was wrong:** those segments were hashed. They lacked templates. A line with its constant numbers needed 8 occurrences in a segment, and the corpus has 16,000 lines, so
`message` took 12.5 bytes in a segment of 200,000 and 18.2 in one of 70,000.

| Option | Verdict |
|---|---|
| One thread per 256 MB, and at least a third of the processors | Chosen. A node with less than 1.25 GB of heap per processor has fewer threads for a rebuild or a first search, which was not timed. |
| Merge segments below half a batch | Not built: 1.3 µs per document, and a second transfer. |
| Builders reserve memory from one budget | Not built. Full batches would run three at a time too, and each pooled buffer could keep the largest size. |

## Encodings

Bytes per document in one segment of 200,000 reference documents, which took 29.8 and now takes 25.5. The gains of the first three rows are from the sizes of the sections, with the changes applied together.

| Change | Gain | Cost |
|---|---|---|
| Scanned groups of 512 values instead of 64, with the next row | 1.4 | See below |
| Sorted lists as Rice codes in blocks of 256, instead of Elias-Fano in blocks of 128 | About 0.8 bits per entry | A lookup decodes twice the values. |
| Hashes of 24 bits instead of 28 for keywords, and of 23 instead of 24 for tokens, with the previous row | 0.6; 0.4 | An absent value has a false group per 16M documents, and an absent token per 4M. |
| A unique keyword lists groups of 128 documents, as tokens do | 0.9 | A merge restores an input with deletions. |
| A template needs 4 values instead of 8 | 0.9, and 2.9 in a segment of 70,000 | `bench` takes 0.4 more. With 3 it takes 1.9 more, and with 16 the reference takes 4.4 more. |
| Tokens are hashed from 16,384 documents on, if they occur at most once per 8,192 | 0 here; 120 to 86 on mixed `bench` documents in segments of 30,000 | Merges of `overwrite` restore more inputs: 4.2 µs for 2.8 in one pair, before they skipped deleted documents. |

| µs to iterate the matches in a million documents | Before | Groups of 512 | Also matched together |
|---|---|---|---|
| A keyword with 5,500 matches | 530–560 | 1,420–1,600 | 760–950 |
| With 570 | 82–91 | 390 | 200–240 |
| With 76 | 22–25 | 73 | 44–48 |
| One trace id | 18–21 | 58 | 54–58 |

Rejected: hashing tokens with up to 15 occurrences saved nothing on the reference corpus and 0.4 on container logs. Hashing the unique tokens of at least 6 bytes in segments of 5,000 saved 17% of their bytes
and no CPU, and would make the worst lookup of a token up to twice as slow. The sources were left alone: their ordinals are about 0.5 bytes above their entropy, and 16 of their 44 bytes are random.

## What went wrong

- **A merge made a hashed token a constant of a template.** That was impossible while a template needed more occurrences than a hashed token may have, which no code stated. The leftover constants went to the next term, so it matched
  extra documents. `HashedTokensTest` failed in half of its runs, by the random seed of the templates; it now has a case that does not depend on that.
- **The hash selected the indexed scalar of an array,** wrongly once in 2^28, and groups would have made that once in 2^17. Such a field now keeps its terms. The first version missed `["x", "x"]`, whose duplicate a segment drops.
  `SourceColumnTest` now compares every field that may be hashed with its sources, on random mappings.

## Totals

`scripts/measure-disk`, sources + index, with `-XX:ActiveProcessorCount`. Single runs.

| | Before | Now |
|---|---|---|
| Reference corpus, 4 processors | 44.4 + 30.1 = 74.5 | 44.4 + 25.3 = 69.7 |
| 8 processors | 44.4 + 34.6 = 79.0 | 44.4 + 25.5 = 69.9 |
| 32 processors, whose small segments are merged | | 44.4 + 24.8 = 69.2 |
| Container logs, 8 processors | 24.9 (entry 705) | 9.3 + 13.9 = 23.1 |
| 238,190 distinct sentences of the JDK's Javadoc with a timestamp and a level, 172 bytes each, no mapping | Release 0.3.0: 60.8 + 113.5 = 174.3 | 47.8 + 37.0 = 84.8 |

The young index of `dense` takes 136 bytes for 148, and 130 with 17M documents. Its documents are not the reference corpus: their sources take 93 bytes, because 4,096 templates with random variables do not repay a graph per block.

OpenSSH lines were not measured. The Loghub samples that the generators use have 2,000 lines from each of eight other systems.
