# Text in pages, and texts that values share

Text is tokenized 8 KiB at a time with word-wide masks, and a text field stores a text number per document, so a repeated value is tokenized, hashed and inverted once. The segment format is unchanged. The method is in entry 650.

| Change | Gain |
|---|---|
| Values share texts; the template assigner takes weights; the inverter reads arrays by term id and scatters only direct occurrences | Writing container logs 1.4 to 0.8 µs, `bench` documents 1.4 to 1.0, the reference corpus 1.0 to 0.85 (separate processes). A builder of container logs takes 620 bytes per document for 1,040. |
| Pages, with classes and boundaries from 64-bit masks | Not timed alone. Tokenizing is 11% of a build. |
| Loading the slots, and the bytes of long terms, in loops of their own | Reference corpus 2.64 to 2.44 µs; `bench` documents 2.98 to 2.70 |

## What did not help

- **A larger or smaller term cache.** A quarter to half of all ids are duplicates after evictions. With 2^14, 2^15 and 2^17 slots, the reference corpus took 2.51, 2.47 and 2.72 µs.
- **Collecting unresolved lookups in a bit mask,** on the guess that stores to loaded addresses serialized the loop: no change. The misses were those of long terms, behind a branch.
- **Smaller segments,** on the guess that 200,000 documents leave the cache: 2.81 µs for 50,000, against 2.87, and 9 bytes more.
- **Deeper inlining** than the server's options allow: no change.
- **Templates from fewer than 8 values.** With 4 and 3, the reference corpus takes 46.6 and 47.1 bytes for 47.5, container logs 34.7 and 35.8 for 34.0, and `bench` documents 61.8 and 63.8 for 61.2.

The Vector API was not tried: it is an incubator module, and could save at most the 11%.
