# field-3: `missing`, `include` and `exclude` were clamped to an integer type

Found by the independent test of fields. On an `unsigned_long`, `"missing": -1` counted for the bucket 0, and `"exclude": [-1]` removed it.

**Cause.** They were parsed as values of the field's type, which saturates.

**Fix.** A number outside that range keeps its value. With such a `missing`, the field is read like one with
[several numeric types](known-19-aggregations-round-integers.md).

**Test.** `NumericVariantsTest.keepsAParameterOutsideTheRangeOfTheType`.
