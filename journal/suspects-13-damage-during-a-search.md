# suspects-13: A search returned a wrong sum while a page of its index was overwritten

**Found by** the independent test of the suspected bugs: 12 of 23,759 answers were wrong after 80 overwrites of 4 KiB.

**Cause.** A search verified a copy of a page, remembered that, and then decoded the mapping.

**Fix.** Decoders read only `VerifiedPages`: immutable heap copies whose checksum was computed on the copy itself. The mapping is accessed by bulk copies alone, which also fixes
[segments-6](segments-6-truncation-aborts-the-process.md). Transfers verify the bytes in their own buffer. Each search still drops its segments' copies first, so that damage starts a rebuild early.
All copies of a node are dropped together when they reach 1/64 of the heap, from 4 to 32 MB.

**Rejected, by reasoning.** A buffer per cursor: a search has thousands of cursors, and each lookup by ordinal would copy a page. A direct-mapped cache: two columns in one slot would evict each other for every document.
Verifying again after the search: damaged bytes would still drive the decoders.

**Cost.** CPU milliseconds per search of 2 million documents in one shard, with the HTTP request and garbage collection. Both builds ran alternately on a loaded machine, for three rounds after three of warm-up.

| Search | From the mapping | From verified copies |
|---|---|---|
| `term` | 2.9 to 4.2 | 3.0 to 3.4 |
| `match`, top 10 | 4.0 to 5.7 | 4.0 to 5.8 |
| Count of a phrase | 8.4 to 9.7 | 9.5 to 10.3 |
| `*123*` on a keyword | 7.6 to 8.6 | 9.1 to 11.2 |
| Count of a `range` over a whole column | 8.4 to 11.8 | 8.0 to 10.4 |
| `match`, newest 100 | 5.0 to 7.4 | 5.4 to 7.3 |
| Filtered `date_histogram` | 4.1 to 5.2 | 4.2 to 5.5 |
| `terms` with `avg` | 37.6 to 56.4 | 45.0 to 58.2 |
| `terms` on 300,000 values | 13.4 to 16.2 | 15.8 to 24.7 |
| Sort by that keyword | 6.4 to 10.6 | 7.9 to 10.3 |

The geometric mean is 7% higher. An earlier run gave 5%. Patterns, which decode every term, lose most: 14% and 28%.

**Tests.** `DamagedPageTest.decodesVerifiedValuesWhileTheFileIsDamaged`. The original case gave 14,008 correct answers and no other.
