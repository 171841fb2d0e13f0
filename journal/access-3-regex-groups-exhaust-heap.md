# access-3: `REPLACE` or `GROK` with many groups crashed a node

The independent test of access control found it, with 700 groups over a text of 1 MB. The `grok` processor had the same fault.

**Cause.** The text of every group was copied without a reservation. That was only half of it: Joni's backtracking stack grows without a limit, and `(?=.*)` leaves one entry per
character on it each time. The reservation assumed one entry per character in total.

**Fix.** `REPLACE` decodes only the groups that it inserts, and captures are reserved before they are copied. Each match gets a `BacktrackingStack` of fixed capacity. At its end the match
starts again with a larger one, which is reserved first, up to 16 entries per character plus 262,144.

**Rejected.** A bound from the pattern's size reserves tens of megabytes for an ordinary access log line. Sampling the thread's allocations bounds nothing on a busy machine. Joni has no
option or callback for its stack, so the fix sets a private field of a pinned version; the tests fail if that changes.

**Cost.** Each thread keeps its largest stack of up to 16,384 entries, about 700 KB. A match that needs more is repeated. Thread CPU per document on a busy machine, in three alternating runs:

| Processor | 0.4.0 | Now |
|---|---|---|
| `grok` of an access log line | 8.8 to 9.7 µs | 6.9 to 7.9 µs |
| `kv` with 30 pairs | 12.7 to 16.5 µs | 13.3 to 16.0 µs |
| `GREEDYDATA` over 4 KB | 30 to 31 µs | 17 to 21 µs |

The first version kept only 1,024 entries, and took 49 to 53 µs for the last row.

**Test.** `RegexMemoryTest` and `LanguageTest.boundsTheHeapOfPatterns`.
