# piped-11: a repeated key multiplied the aggregates

**Found by** the independent test of ES|QL and live tail. `SUM(bytes) BY tags, tags` gave 300 for 100.

**Cause.** Each key expanded the rows, but only the last of a name grouped them.

**Fix.** Only that one expands them.

**Test.** `LanguageTest`.
