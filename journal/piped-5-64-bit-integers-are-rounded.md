# piped-5: one integer from 2^63 on rounded all 64-bit ids

**Found by** the independent test of ES|QL and live tail. `WHERE span_id == 1234567890123456789` found two rows, without a warning.

**Cause.** A field with `long` and `unsigned_long` values became a double.

**Fix.** No type holds both exactly, and each fixed choice breaks something: `unsigned_long` has no negative values and no arithmetic, so one log line could fail a dashboard.
The coordinator therefore plans with a double, asks whether the field has a negative value, and otherwise plans again with `unsigned_long`. If that plan is refused, the first one runs.
A shard of 0.4.0 would refuse the second plan as stale, so it needs feature level 4.

Where a double remains, also beside decimals, a shard warns once it converts a value from 2^53 on. A warning in the plan was rejected: it would accompany every field with 1 and 1.5, and 0.4.0 takes it for another type.
Fetched rows had no place for warnings, so they now follow a row's cells, where 0.4.0 does not read.

**Cost.** One more search for each such field of a query. Ids of both signs beside an unsigned one are still rounded, with the warning.

**Test.** `EsqlApiIT.keepsSignedAndUnsignedIntegersExactOrWarns`.
