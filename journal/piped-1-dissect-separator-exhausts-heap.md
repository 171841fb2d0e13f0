# piped-1: One `DISSECT` request ended a node

The independent test of ES|QL found it, with 2,000 `%{+b}` keys and a separator of 245,000 characters. The `dissect` processor had the same fault.

**Cause.** Appended values were concatenated one by one, in quadratic time, and measured only afterward.

**Fix.** The total length of the separators is checked first, and the parts are joined once. In ES|QL, a row above the limit of a computed string is null with a warning; in a pipeline, the processor
fails. The `prefix` of `kv`, which each key repeats, had the same mistake and now counts toward the bytes that a pipeline adds. It costs one small list per field.

**Test.** `LanguageTest.boundsTheHeapOfPatterns` and `ProcessorsTest.boundsRepeatedSeparatorsAndPrefixes`.
