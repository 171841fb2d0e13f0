# suite-11: a script with a circular reference stored null

**Found by** OpenSearch's REST tests. With `ignore_failure`, the field had neither its old nor its new value.

**Cause.** A part that could not be copied became null.

**Fix.** The first change of a container saves a shallow copy. If the result is circular or too large, all are restored. Other failures keep the earlier changes.

**Cost.** One shallow copy per changed container.

**Test.** `ProcessorsTest.processesDocument`.
