# References in the id index

**Not on main;** the code is in commit 3c681986. It belongs to the storage and write path of that commit, which the column engine replaces or reuses.

An entry of a large id run takes 12 bytes, where it took its key plus 10.

## Problem

Beside a sealed document of 43 bytes, a client id of 16 characters took 26 in the id index, and each request 27. With batches of four that is 33
per document, and the sealed range holds the same id again.

## Options

| Option | Bytes per entry | Outcome |
|---|---|---|
| A long hash in place of the key | About 20 | Rejected in [022](022-id-index.md): a collision overwrites another document. |
| Runs in key order, with shared prefixes | No gain for random ids | Not built |
| A separate kind of run with only fingerprints | About 7 | Not built: a second merger, and tombstones need keys anyway |
| **38 bits of hash and the sequence number, in the same runs** | 12 | The stored operation confirms the key. |

A lookup that matches a reference decodes one page of operations, on the shard's thread. So only merges of at least 262,144 entries in
copies with few overwrites write references, and `_forcemerge`.

`SealingBenchmark` with batches of four and random client ids: 181 bytes per document as rows, and 68 sealed with references. Of those,
43 are sources, about 9 are the id and request in the range, and about 15 are the index. Bulks of one generated id take 173 and 63.

## A trap

A merge cannot tell that a reference and an older entry have the same key, so both stay. Once the document was deleted and its tombstone
expired, the older entry pointed to a dropped operation. The existing randomized tests never had references only in the newer runs;
`IdReferenceTest` does, and failed before compaction learned to drop the entry of every dropped version.
