# suite-10: `dissect` dropped an append key before its plain key

**Found by** the comparison with OpenSearch. `%{+time} %{time}` kept only the second part.

**Cause.** A plain key replaced the earlier parts.

**Fix.** It is appended if another key of its name is. opensearch-dissect was not adopted: it joins separators without a bound, and after a repeated delimiter it skips the next one,
so `%{a} %{b}-%{c}` on `x  y-z` gives an empty `b`, and `y-z` as `c`. We keep the space in `b`.

**Test.** `ProcessorsTest.processesDocument`; `PipelineDifferentialIT`.
