# piped-4: A result was cut at 10,000 rows without a warning

Found by a review of the code, and reproduced by the independent test of ES|QL: `LIMIT 20000 | WHERE n >= 0`, or `MV_EXPAND` after a smaller limit, returned 10,000 rows and no `Warning`.

**Cause.** The warning was derived from the query's text, and only where a `LIMIT` was its last step. After any other step, only the rows tell.

**Fix.** There, the final limit keeps one more row, and the coordinator drops it with the warning. Doing that for a last `LIMIT` too was rejected: 10,001 exceeds `index.max_result_window`, so the shards
would scan where they fetch hits, and those of 0.4.0 would plan otherwise than their coordinator.

**Test.** `EsqlApiIT.warnsWheneverItCutsAResult`.
