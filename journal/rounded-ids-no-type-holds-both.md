# rounded-ids: ES|QL rounds 64-bit ids beside decimals (open)

**Found by** the author of [piped-5](piped-5-64-bit-integers-are-rounded.md), which left it with a warning.

**Cause.** A column has one type, which the response declares and by which clients parse its cells.

**Why no general fix exists.** `double` lacks 9007199254740993, the integer types lack 1.5, `long` lacks 2^63 and `unsigned_long` lacks -1. So no numeric type of the language holds a result with either pair.
A `keyword` column would hold them, but one log line would then fail or reorder every comparison, sum and sort of the field.

**Not built.** Choosing the type from the matching rows would make some queries exact, but a condition needs the type before it selects rows, and the type would change with the time range.

**Test.** `KnownSearchBugsIT.returnsA64BitIdBesideADecimalInEsql`, an expected failure.
