# suite-4: `json` rejected a null or empty field

**Found by** OpenSearch's REST tests. Both got 400.

**Cause.** The shared reader took null for a missing field, and the parser required a value.

**Fix.** Both give null.

**Test.** `ProcessorsTest.processesDocument`; `PipelineDifferentialIT`.
