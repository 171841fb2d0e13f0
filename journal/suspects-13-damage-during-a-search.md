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
| `term` | 3.1 to 3.6 | 3.1 to 3.6 |
| `match`, top 10 | 5.1 to 5.3 | 5.5 to 6.1 |
| Count of a phrase | 10.4 to 11.0 | 10.4 to 11.6 |
| `*123*` on a keyword | 7.6 to 9.6 | 9.0 to 10.3 |
| Count of a `range` over a whole column | 11.0 to 12.0 | 11.5 to 12.5 |
| `match`, newest 100 | 6.5 to 7.0 | 6.4 to 6.7 |
| Filtered `date_histogram` | 4.8 to 5.4 | 5.2 to 6.1 |
| `terms` with `avg` | 57.4 to 63.1 | 50.7 to 66.0 |
| `terms` on 300,000 values | 19.3 to 19.9 | 18.4 to 21.4 |
| Sort by that keyword | 8.3 to 9.3 | 9.1 to 11.4 |

The geometric mean is 5% higher.

**Tests.** `DamagedPageTest.decodesVerifiedValuesWhileTheFileIsDamaged`. The original case gave 14,008 correct answers and no other.
