# second-3: a pipeline of 0.4.0 rejected valid lines

**Found by** the independent test of the fixes, before the release. A quote-aware `kv` separator overflowed the stack on 3,000 characters, and `TIMESTAMP_ISO8601` rejected `9:05:00`.

**Cause.** `java.util.regex` recurses for each repetition of a group, also in a lookahead. OpenSearch's `ISO8601_HOUR` needs two digits.

**Fix.** Separators run on Joni, whose stack is on the heap and bounded. The hour can have one digit.
`list.get(-1)` still fails, as in Painless: suite-1 showed that `get(indexOf(x))` otherwise returns a wrong element. `list[-1]` works in both releases.

**Cost.** `PipelineDifferentialIT` generates only hours of two digits in ISO 8601.

**Test.** `SeparatorTest.splitsLongLineOutsideQuotes`; `ProcessorsTest.processesDocument`.
