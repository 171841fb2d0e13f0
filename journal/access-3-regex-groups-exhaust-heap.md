# access-3: `REPLACE` or `GROK` with many groups crashed a node

The independent test of access control found it, with 700 groups over a text of 1 MB. The `grok` processor had the same fault.

**Cause.** The text of every group was copied without a reservation. That was only half of it: Joni's backtracking stack grows without a limit, and `(?=.*)` leaves one entry per
character on it each time. The reservation assumed one entry per character in total.

**Fix.** `REPLACE` decodes only the groups that it inserts, and captures are reserved before they are copied. Each match gets a `BacktrackingStack` of fixed capacity. At its end the match
starts again with a larger one, which is reserved first, up to 16 entries per character plus 262,144.

**Rejected.** A bound from the pattern's size reserves tens of megabytes for an ordinary access log line. Sampling the thread's allocations bounds nothing on a busy machine. Joni has no
option or callback for its stack, so the fix sets a private field of a pinned version; the tests fail if that changes.

**Cost.** Each thread keeps 1,024 entries, about 45 KB. A match that needs more is repeated once for a line below 15 KB.

**Test.** `RegexMemoryTest` and `LanguageTest.boundsTheHeapOfPatterns`.
