# scan-2: Past the field limit, a template's `position_increment_gap` was ignored

The comparison that found [scan-1](scan-1-keyword-analyzer-on-an-untyped-path.md) showed it. With a gap of 0, the phrase `two three` matches
`["one two", "three four"]` within the field limit, but not past it. Only phrases that span two values are affected.

**Cause.** All untyped texts of a document share one sequence of positions, in which each value starts after a fixed gap of 100.

**Fix.** Passing on the template's gap is not enough: markers, multi-fields and other paths take positions between two values of a path. `KeyedSink` keeps the
texts of a document until its end, and indexes them by path, with the numeric markers last. Stop words at the end of a value now keep their positions too.

**Cost.** One copy of each untyped text until the end of its document.

**Tests.** `FieldLimitPropertyTest` and `KeyedFieldsTest.appliesThePositionGapOfAnUntypedPath`.
