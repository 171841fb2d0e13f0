# search-18: Buckets differed from OpenSearch at unusual transitions

A lead of the independent test of search. A comparison with the rounding code of OpenSearch 3.5, for 13 intervals around every transition
of every zone from 1990 to 2030, found three differences.

| Case | Before | Result |
|---|---|---|
| The clock goes back across midnight (St. John's until 2010) | October 31 at 23:30 counted for November. | Wrong, and fixed: days and months follow the local date. |
| A transition skips the start of an hour (Lord Howe, Chatham) | The rest of that hour was a bucket, as it is for `fixed_interval` in both. | Changed to match: with `calendar_interval` it joins the previous hour. |
| The clock goes back within an hour (Chatham) | The repeated minutes join the bucket that precedes them. | Unchanged. OpenSearch does the same if it knows the range of the field; its fallback takes the hour before. |

**Cause.** The rounding assumed that a bucket is one interval of time. A day that resumes is two, so keys can decrease.
`composite` no longer narrows its range at such a value, and both collectors remove a document's repeated keys even if they are not adjacent.

**Tests.** `DateRoundingTest` and `UnusualInputTest.countsADayThatResumesAfterMidnight`.
