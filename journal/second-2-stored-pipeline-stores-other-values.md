# second-2: a pipeline of 0.4.0 stored other values

**Found by** the independent test of the fixes, before the release. `ctx.duration /= 1000.0` stored 0 for 250, and the trim list `"-_` emptied `ERROR`.

**Cause.** Earlier fixes took Elasticsearch's result even where no bug required it and it destroys the value.

**Fix.** A compound assignment to a field or `def` promotes again, although OpenSearch 3.5 truncates. A trim option is a class only with an escape or a range of letters or digits.
`.empty` reads a key of that name if the map has one, and separators have POSIX classes again.
An empty `include_keys` still keeps no key: the manual of 0.4.0 promised Elasticsearch's meaning, and the source field stays.

**Cost.** These three results differ from Elasticsearch's, so the grammar of `PipelineDifferentialIT` no longer has `ctx.i += 1.5`.

**Test.** `ProcessorsTest.runsScript` and `processesDocument`; `SeparatorTest.acceptsOnigurumaSyntax`.
