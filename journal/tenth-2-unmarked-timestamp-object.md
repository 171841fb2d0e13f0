# tenth-2: an object as `@timestamp` was unmarked after 1,000 ignored values

**Found by** the independent test of the fix of [connectors-5](connectors-5-limit-of-ignored-values.md). Its time was estimated without a warning.

**Cause.** Only scalars of typed fields were reported past the limit.

**Fix.** `@timestamp` is always reported.

**Test.** The second case of `OperationParserTest.reportsEachMappedFieldOncePastTheLimitOfIgnoredValues`, which failed before.
