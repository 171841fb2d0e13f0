# scan-2: Past the field limit, a template's `position_increment_gap` is ignored

The comparison that found [scan-1](scan-1-keyword-analyzer-on-an-untyped-path.md) showed it. With a gap of 0, the phrase `two three` matches
`["one two", "three four"]` within the field limit, but not past it. Only phrases that span two values are affected.

**Cause.** All untyped texts of a document share one sequence of positions, in which each value starts after a fixed gap of 100.

**Open.** No fix was built. Passing on the template's gap is not enough: markers, multi-fields and other paths take positions between two values of a path.
A fix has to group a document's texts by path before it indexes them.

**Test.** `KeyedFieldsTest.appliesThePositionGapOfAnUntypedPath`, as an expected failure.
