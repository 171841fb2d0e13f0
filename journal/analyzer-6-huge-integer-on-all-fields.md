# analyzer-6: Past the field limit, a query on all fields compared an integer beyond 64 bits as text

The independent test of analyzers found it: the digits of 10^25 match -10^25, and `1e25` misses 10^25. Release 0.2.0 has it too.

**Cause.** Such an integer is indexed as a string. The common text field has no markers of `NumericStrings`, and does not tell whether a path is numeric.

**Fix.** Each path gets its own query; see [analyzer-3](analyzer-3-terms-of-different-untyped-paths.md).

**Tests.** `FieldLimitPropertyTest` and `KeyedFieldsTest.allFieldsMatchOnlyWhatSomeUntypedPathMatches`.
