# analyzer-3: Past the field limit, `operator: and` on all fields matches terms of different paths

The independent test of analyzers found it: `disk full` matches `{"second": "disk", "third": "full"}`. So does a phrase with a slop of 200. Release 0.2.0 has it too.

**Cause.** A query on all fields searches the untyped texts as one common field, whose terms do not tell their path.

**Open.** No fix was built. One would run such a query once per path, as a range of numbers does. Name the fields to avoid it.

**Test.** `KeyedFieldsTest.allFieldsMatchOnlyWhatSomeUntypedPathMatches`, as an expected failure.
