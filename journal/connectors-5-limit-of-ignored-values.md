# connectors-5: ES|QL missed a long message after 1,000 ignored values

**Found by** the independent test of the clients and connectors. After an array of 1,000 long strings, a long `message` counted as null.

**Cause.** ES|QL finds the values that a keyword lacks through `_ignored`, to which a document reported only its first 1,000 values.

**Fix.** Past that limit, each typed field is still reported once. The mapping bounds their number. Removing the repeated reports instead would have put a set on the path of every long line. Segments that were written before keep the gap.

**Test.** `OperationParserTest.reportsEachMappedFieldOncePastTheLimitOfIgnoredValues`, which failed before.
