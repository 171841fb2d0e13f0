# suite-7: `remove` and `rename` failed despite `ignore_missing`

**Found by** OpenSearch's REST tests. A template that inserted nothing gave 400.

**Cause.** The path was validated before the field was looked up.

**Fix.** An invalid path from a template is a missing field. `rename` evaluates its target only for a field that exists.

**Test.** `ProcessorsTest.processesDocument`; `PipelineDifferentialIT`.
