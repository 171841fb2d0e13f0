# connectors-6: an OTLP attribute whose first double was NaN became a keyword

**Found by** the independent test of connectors. The range 10 to 99 returned 2.5 and 100.0, and `avg` got 400, until the next rollover.

**Cause.** The endpoint wrote the string `"NaN"`, which decided the dynamic type. A keyword takes later numbers as text.

**Fix.** The endpoint escapes the last letter, as in `"Na\u004e"`, which is the same JSON value. A copy proposes the type of a double for such a string, and indexes the string in a variant, as it did with a later NaN.
Only the proposal differs, so copies of any release agree once the type is decided, and no feature level is needed.

**Rejected.** `null` loses the value. Taking every `"NaN"` for a double would turn string attributes into numbers. `1e999` covers no NaN, and many clients cannot parse it.

**Cost.** The raw `_source` shows the escape. The scanner sets one more flag per value, which was not measured.

**What remains.** The type is still a keyword if a pipeline rewrites the record, which drops the escape, or if a node of 0.4.0 receives or first indexes it.

**Tests.** `OtlpIT.typesAnAttributeByANonFiniteValue`, and `KnownPipelineBugsIT.typesARewrittenOtlpAttributeByItsNaN` as an expected failure.
