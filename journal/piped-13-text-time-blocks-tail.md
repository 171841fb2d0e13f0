# piped-13: one unreadable time blocked the tail of a pattern

**Found by** the independent test of ES|QL and live tail. A new index with a text in `time_field` gave 400 to every request.

**Cause.** The time was an ordinary sort key, which needs doc values and one type in all indices.

**Fix.** A tail's sort keys are internal, as those of ES|QL: a text counts as absent, and values of different types are ordered by type.

**Cost.** Keywords follow dates, so the first page of a mixed target prefers the lines with a keyword.

**Test.** `TailIT.tailsIndicesWhoseTimeFieldsHaveOtherTypes`.
