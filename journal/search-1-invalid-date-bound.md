# search-1: A text variant hid the error of a range

The independent test of search found it. After one value `"-"` in a dynamic date, an unparsable bound matched nothing, so `must_not` deleted everything.

The text variant answered "no match", which counted as a fit. `FieldVariants` now tells two errors apart. A value that a type cannot hold equals none of its
values, so another variant may answer. A bound, or a pattern that can match the text of a number or date, leaves the result unknown and stays an error.
Keeping alphabetical ranges by a heuristic was rejected: `"yesterday"` would still delete everything. The cost is that such ranges need `.keyword`.

`MixedTypePropertyTest.unrelatedDocumentChangesNoMatchAndHidesNoRangeError` shows it.
