# Unique keywords as hashes

**Not on main;** the code is in commit 3c681986. It belongs to the storage and write path of that commit, which the column engine replaces or reuses.

A keyword whose values are long and nearly all distinct keeps a 28-bit hash per document and reads its values from the sources. That saves 18.4 bytes per document on the reference corpus and 29.0 on
container logs. Term queries stay under 0.1 ms, but patterns take 6 to 8 times as long, and the first sort or aggregation 1 to 2 µs per document. The method is in entry 520.

## Problem

`trace.id` took 22 bytes and `message.keyword` 33, for values that the sources hold too. No encoding of a dictionary can remove 16 random bytes.

## Options

| Design | Bytes per value | Why |
|---|---|---|
| Sorted terms and ordinals | 22 and 33 | Kept for every other keyword, and as the restored form. |
| A Bloom filter per block; not built | About 1.5 | A lookup touches a page for every block, a merge cannot rebuild it, and a positive needs a scan of the block. |
| A hash without verification; not built | 6 or more | A collision is a wrong result. |
| A sorted list of hash and document, verified in the source: chosen | 3.9 | One lookup per segment; a merge sorts numbers. |

A field is hashed from 8,192 values per segment, if they average 20 bytes, 75% are distinct, and none is in more than 1 of 256 documents. The last rule bounds the sources that a term query reads,
so a `message.keyword` with a common message keeps its terms. A merge that finds these rules broken restores the terms of its hashed inputs.

The parser records whether every value of the field is verbatim from one JSON path. A normalizer, `null_value`, `copy_to` or an empty key prevents hashing. The first plan was to run the parser again
at search time instead, which is exact by construction, but decodes whole sources and depends on the field types of that moment. If a path has further scalars, the hash selects the indexed one.
A live document without a value in the history fails the search; it never matches silently.

## Search CPU, ms per million documents

The sources were sealed ranges in memory.

| Search | `trace.id`: before | After | `message.keyword`: before | After |
|---|---|---|---|---|
| One term | 0.006 | 0.06 | 0.009 | 0.07 |
| `exists` | 0.005 | 0.006 | 0.007 | 0.007 |
| `*abc1*` | 36 | 301 | 130 | 760 |
| The first sort, which restores the field | 11 | 960 | 11 | 1,870 |
| A later sort | 0.4 | 0.6 | 0.4 | 1.4 |
| A later `terms` on 6% of the documents | 24 | 32 | 19 | 23 |

OpenSearch takes about 120 ms for such a pattern on identifiers (entry 261), so until the field is restored this is a search in which it is ahead. Three things limit the cost:

- A pattern reads only the candidates that the other clauses leave, such as a time range.
- Each field has the sets of its first and of all its bytes. `conn*` on all fields then skips hexadecimal ids, and messages that start with a timestamp, without a read.
- After patterns have scanned a segment three times, which costs about as much as restoring it, it is restored.

A restored field is an ordinary one in an unlinked temporary file. A copy on the heap would be evicted and rebuilt by any dashboard over more data than fits. The file lasts as long as the segment is open:
freeing it earlier needs a reference count in every cursor. A field that dashboards aggregate therefore takes its old space again, on the copies that are searched.

## Not built

Rare tokens of text are the same problem: 17 bytes on the reference corpus, and 20 for the text variant of a dynamic `trace.id`. Hashing them would save about 60% of that. But a phrase would need positions from the source,
a term could be both hashed and in the dictionary, and every pattern on `message` that can match a digit would scan and analyze the sources.
