# Rare tokens: measured, and not yet hashed

Tokens with a digit that occur fewer than 8 times in a segment take three quarters of a text field. Hashing them would bring the reference index near its target, and was not built. The sizes come from segments of 200,000 documents in which the writer omitted those terms.

| `message`, per document | Reference corpus | Container logs | `bench` |
|---|---|---|---|
| Bytes | 24.2 | 19.3 | 38.3 |
| Bytes without rare tokens with a digit | 6.5 | 5.4 | 12.2 |
| Their occurrences | 2.0 | 1.9 | 4.0 |
| Bytes without any direct posting of a token with a digit | 5.2 | 3.9 | 4.9 |
| Pairs of such a token and a group of 512 documents | 2.3 | 2.2 | 5.3 |

| Design | Estimated bytes per occurrence | Reference; container `message` | A lookup reads |
|---|---|---|---|
| Sorted terms, as now | 8.8; 7.4 (measured) | 24.2; 19.3 | One term block |
| A sorted list of hash and document | 3.1 | 12.7; 11.2 | One source per match |
| A sorted list of hash and group of 512 | 2.0 | 10.5; 9.2 | One page of text per match |

Without doc values, the index now has about 32 and 28 bytes, for targets of 20 and 11. The last design would give about 18 for both. Container logs would further need `message.keyword` (4.1 bytes) to use the same list, and each text field to share the column of its keyword.

## Why not yet

A pattern that can match such a token, as `10.251.*` or `*4711*`, would have to tokenize every message of the segment: by entry 522 about 30 times the cost of reading the terms, and over 100 times if the field is restored first.
Hashed keywords have a scan that is limited to the candidates of the other clauses. Text needs the same before this is a gain overall, and so do fuzzy queries, ranges and phrase prefixes.

The rest of the design:

- Hash only in segments that will not be merged, and only in a field with one verbatim value per document and the standard analyzer. A merge restores its inputs, as for keywords.
- A term is either in the dictionary or hashed, so an exact seek tries the dictionary first. Verification gives the positions, and so the statistics for scores.
- Restrict the alphabet of hashed tokens, so that the sets of bytes let most patterns of letters skip them.

The text variant of a dynamic unique id (19.6 bytes, beside 3.9 for its hashed keyword) is the same case with one token per value.
