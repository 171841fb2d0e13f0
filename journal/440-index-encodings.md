# Smaller postings, columns and long terms

Segment format 4 adds four encodings, all of which keep random access. The index of container logs without a mapping shrinks from 213.5 to 83.5 bytes
per document, and that of the reference corpus only from 96.4 to 90.1. The disk targets (50 and 100 bytes, sources included) are not reached.

## Problem

400,000 documents of each corpus, indexed by one thread in batches of 25,000 and merged into one segment. Bytes per document:

| | Container logs, 0.1.0 | Format 4 | Reference, 0.1.0 | Format 4 |
|---|---|---|---|---|
| Terms of `message.keyword` | 93.3 | 32.2 | | |
| Other terms | 9.9 | 9.9 | 39.3 | 39.3 |
| Postings of `message` | 21.7 | 16.6 | 29.1 | 24.0 |
| Other postings | 66.3 | 15.5 | 7.7 | 7.6 |
| Columns | 22.3 | 8.6 | 20.3 | 19.1 |
| Total | 213.5 | 82.9 | 96.4 | 90.1 |

A pod writes bursts of about eight lines, and about 35 text and keyword fields describe the pod. One large gap per burst set the bit width of all
128 gaps in a block, and each occurrence stored the same position again.

## What each change gains

The changes affect separate structures, so the rows add up.

| Change | Container logs | Reference |
|---|---|---|
| Postings: only the gaps above 1, each with its index; positions as a constant, or as ranks in a 64-bit set. The two were measured together. | 55.9 | 5.2 |
| Long terms as references into a dictionary of sample terms | 61.1 | 0 |
| Columns: a bit set of run starts with one value per run, or residuals from a line | 13.7 | 1.2 |

A column block uses runs only if their mean length is at least 6, because a range filter then compares about as many values as it compares words in a plain block.

## Long terms

| Design | Bytes per document | Cost of reading one term by ordinal |
|---|---|---|
| Prefix compression (0.1.0) | 93.3 | 0.6-0.9 µs |
| zstd level 1 on each block of 32 terms (a prototype outside the format, without the block index) | 37.7 | 7-9 µs more, to decompress the block |
| References into uncompressed samples: chosen | 32.2 | 1.6-2.4 µs |

Messages start with a timestamp, so neighbors in term order share a prefix and nothing else, and a block of 32 sees few repeats. A zstd dictionary per field and segment
was not built: it needs a native object whose lifetime follows the segment, and still decompresses a block per seek.

The encoder is LZ77 against the samples alone, with 8-byte hashes. The hard part is which terms become samples:

| Rule: a term becomes a sample if | Bytes per document |
|---|---|
| Twice its unmatched letters after `f`, plus 2 per fragment, exceed 16 | 32.2 |
| The same plus 1 per fragment exceeds 10 | 33.7 |
| The same plus 4 per fragment exceeds 16 (with twice the hash slots) | 48.3 |
| Twice those letters exceed 16 | 32.7 |
| They also exceed a quarter of the saved bytes: chosen | 32.8 |
| They also exceed all saved bytes | 34.4 |

Counting fragments was a wrong guess. A template with many variables always has many fragments, so each of its terms became a sample. The quarter protects long
templates that contain a random alphanumeric identifier. With the chosen rule the total is 83.5; the other tables of bytes were taken with the first rule.
After 512 terms that save nothing, the next 7,680 are not searched, which bounds the cost on random values.

## What it costs

The machine was busy (load 15 to 35 on 32 cores). Three alternating runs against 0.1.0 on container logs, in thread CPU time; searches are the best repetition of each run:

| | 0.1.0 | Format 4 |
|---|---|---|
| Build, µs per document | 9.7, 8.6, 8.4 | 9.1, 10.8, 10.1 |
| Merge, µs per document | 1.3, 1.5, 1.3 | 1.6, 2.0, 1.8 |
| Build on the reference corpus | 3.6, 3.7, 4.2 | 3.8, 3.0, 3.5 |
| Phrase, µs | 149, 160, 206 | 159, 155, 158 |
| Token and keyword, µs | 756, 784, 820 | 905, 846, 892 |
| Ordinals of a run-encoded column, one call per document, ms | 1.4, 2.0, 2.2 | 2.5, 4.5, 3.5 |
| `*abcd*` on `message.keyword`, ms | 37, 38, 48 | 70, 88, 78 |
| One seek in `message.keyword`, µs | 4.3, 3.5, 2.0 | 8.7, 6.6, 7.9 |
| `*abcd*` on `trace.id` of the reference corpus, ms | 15, 15, 16 | 22, 18, 19 |

With `IndexingComparison --dynamic-mapping`, term encoding rose from 7% to 20% of the indexing profile, about 1.3 µs per document, and the index shrank from 282 to 224 bytes.
That is a trade-off. It was accepted because a primary builds a segment once, while three copies store it and two receive it, and because leading wildcards on whole
messages are rare. It was not measured with data larger than memory, where such a scan reads a third of the bytes.

## What failed

| Attempt | Result |
|---|---|
| Probing every third or fifth byte | The same size on container logs, but 245 and 258 bytes for 224 on generated messages, whose fragments are short. Term encoding only fell to 17% and 16% of the profile. |
| Counting letters a word at a time, and leaving the hexadecimal check early | 19% of the profile for 20%. Not kept. |
| `MemorySegment.copy` for fragments | No difference above the noise. |
| Re-encoding postings blocks below 32 or 64 occurrences in a merge, in place of 12 | From segments of 250 documents: 95.1 and 94.2 bytes for 97.2, and more decoding. Not kept. |

## What remains

- The reference corpus is mostly random identifiers, in `trace.id` (22 bytes) and in `message` (18 bytes of terms). The sources hold them too, so only
  a format in which a value is stored once, with block filters in place of terms, can remove them.
- On container logs, `message.keyword` (32) and `message` (27) repeat the source in the same way.
- The fields that describe one pod have identical postings, and could share them: at most 15 bytes.
- Keywords without postings were not built. They would save under 8 bytes on either corpus and turn each filter into a scan.
