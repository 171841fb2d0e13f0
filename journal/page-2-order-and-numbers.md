# page-2: The log view called the oldest lines the newest, and rounded decimals

Found by the independent test of the pages.

**Cause.** Equal and missing times sorted by ascending sequence number, a time range hid undated lines without a note, and only large integers kept their text.

**Fix.** Ties sort by descending `_doc`, which is the order of arrival within a shard. A list with undated lines is not called the newest, a note counts them, and every number keeps its text.

**Test.** `StatusPageIT.ordersEqualTimesReportsUndatedLinesAndKeepsDecimals`.
