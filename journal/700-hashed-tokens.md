# Rare tokens as hashes

Rare tokens with a digit are a sorted list of hash and group of 128 documents, verified in the source column, as entry 653 proposed. `message` shrinks from 24.2 to 12.5 bytes per document on the reference corpus, and from 19.7 to 11.0 on
container logs, where `message.keyword` also goes from 4.2 to 0.3. **Indexing did not become cheaper,** and a pattern of digits takes five to seven times as long.

## Method

A million documents in five segments, with sealed sources in memory, on one thread. Times are its CPU, from single runs on a 32-core machine with a load average of 50 to 110, at which one loop varies by a quarter.
Entry 701 has the patterns. `HashedTokensTest` compares hits and scores with those of an unhashed twin field.

| Each change by itself, bytes per document | Reference | Container logs |
|---|---|---|
| Hashed tokens | −12.8 | −9.8 |
| A keyword uses the tokens of its text parent | | −3.8 |
| Tokens with two dots keep their terms | +0.9 | +1.0 |
| Grams (entry 701), and the letters of term blocks | +0.3 | +0.1 |

| | Before | Now |
|---|---|---|
| µs per document to build: reference; container; `bench`; prose | 2.9–3.1; 2.9–3.0; 3.3–4.0; 1.5–1.6 | 2.7–2.9; 2.8–2.9; 3.2–4.0; 1.4–1.5 |
| Index bytes of `bench` documents: mapped; dynamic | 61.1; 99.3 | 40.2; 47.8 |
| Index bytes of prose, which is not hashed | 32.4 | 32.5 |
| µs per document to merge the five segments, reference | 1.5 | 1.3 |
| ms for a number with about 40 hits: reference; container | 0.08; 0.08 | 0.5; 1.5 |
| ms for an absent number | 0.04 | 0.06 |
| ms for a `term` on `message.keyword` | 0.2 | 1.0 |

"Now" in the first, second and fourth rows includes the columns that are read from the sources.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Merges | Entry 653 planned to restore the inputs, at about the cost of indexing them again, for most documents of a large shard. | The hash has 24 bits in every segment, so the false groups per document are constant, and a merge interleaves the lists. An input's groups shift, so a group of the output covers up to 127 more documents. |
| A term that is rare in one input and frequent in another | Verifying all dictionary terms against the lists reads nearly every group. | A term can have both postings and hashes. A lookup unites them, and the source wins for a document. The builder then needs no exact counts either. |
| Deleted documents | Their hashed tokens count in the average length, and a norm is lossy. | Such an input is restored. |
| Which tokens | A fixed alphabet omits `blk_123`. Sets of bytes or pairs are filled by base64 ids, after which every pattern scans. | Shapes that 32 tokens have. An id in a large alphabet has a shape of its own, and keeps its term. |
| Addresses | Hashed, `10.251.1*` took 770 ms instead of 0.5. | Tokens with two dots keep their terms: 1.4 ms. `10.*` still scans. |
| The list of `message.keyword` | Groups would save a quarter of it. | None: the rarest tokens of the value give the candidates. |
| Groups for other hashed keywords | About 0.9 bytes | Not built. The hash also selects the indexed scalar of an array, and with groups it would select a wrong one 128 times as often. |

## Wrong guesses

- **The saving of 1.5 µs** (entry 660). On `bench` documents, writing the text field takes 37% of a build, and took 40%. Testing for digits, hashing, shapes, grams and the radix sort cost what sorting and writing the terms did: each is a
  loop over bytes with an unpredictable end. One word-wide pass per token could serve all of them. Term lookups are unchanged at about 20%, because the open tail searches the term table, and rarity is known only at the end.
- **That a scan would take 0.4 µs per document.** With tokenizing it took 1.3 on the reference corpus.

## Cold lookups

Pages went from 16 to 8 KiB. In a merged segment of a million documents, an absent keyword reads 2 pages and an absent token 7, plus the field directory. For the 128 segments of a large shard, that is 3 and 8 MB by calculation, for a target of 5.
Most pages of the token are the binary search of the dictionary.

## A failed copy

Queries read sources through one method, which loads only the pages of a column. Once the view's copy has failed, it gets whole batches from another copy. That copy must not have compacted further than the failed one:
views share what they derive from sources, so a document that is missing for a newer view would be missing for an older one too. The view then gets status 503.
