# Patterns on hashed fields

Substrings and regular expressions of words on `message` take a third to a sixth of the CPU of release 0.3.0, because they read neither numbers nor sources. Patterns of digits scan the source column, and are slower than before.
The method is in entry 700.

| ms per million documents: reference; container | `*word*` | `*dded*` | `*4711*` | `*word*` on `message.keyword` |
|---|---|---|---|---|
| All tokens as terms | 122; 63 | 133; 58 | 132; 60 | 440 |
| Hashed tokens, and shapes that exclude a pattern | 8; 5 | 1,270; 880 | 1,220; 820 | 480 |
| A search for the pattern's required text before tokenizing; candidates of a keyword from its text parent | 8; 5 | 760; 440 | 780; 440 | 100 |
| Addresses as terms; grams | 15; 12 | 33; 18 | | 92 |
| Term blocks are skipped by their letters | 4; 3 | | | 90 |

| `scripts/measure-searches`, 3M documents, ms of CPU: 0.3.0; now | Reference | Container logs |
|---|---|---|
| Substring | 349; 60 | 172; 61 |
| Regular expression | 355; 69 | 176; 61 |
| Rare token | 9.7; 13.1 | 6.5; 11.9 |
| Common token, count | 6.5; 7.2 | 5.3; 8.1 |
| Phrase, count | 15.7; 19.4 | 13.2; 17.5 |
| `match_all`, count | 3.8; 5.0 | 5.0; 4.3 |

Both releases ran at the same time on the same four cores, once, and gave equal answers. Token searches remain slower than in 0.3.0 (entry 652); their postings were not changed. The script warms up on an index that is too small to be hashed,
so the rare token includes uncompiled code.

## Grams

One of the 15 most frequent words of both corpora is "added", and `*dded*` fits every hexadecimal id. That one scan was most of the mean, which stayed at 288 and 212 ms. Keeping the terms of ids with four letters in a row would cost about 5 bytes for each
32-digit id. Instead, those runs are hashed into the same list. A search of the automaton along a shape collects runs until no token matches without one, which also serves `.*dd[a-z]d.*` (90 ms).

## Not built

Matching on templates and variables without assembling the values, which entry 645 proposed. Decoding the symbols is 39% of a scan and cannot be skipped, assembling is 35%, and a pattern of digits needs the variables spelled anyway.
The gain would be at most 1.5 times. A block is rarely excluded as a whole, since a frequent word is in every block, and a rare one is now excluded by the text parent's dictionary.
