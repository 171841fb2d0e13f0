# flow-3: One integer from 2^63 made `search_after` skip documents

A lead of the independent tests, and the sorting part of known-19. In a dynamic `long` field with an `unsigned_long` variant,
paging by that field returned 5 of 7 documents.

**Cause.** A sort read several numeric variants as one column of doubles, so adjacent integers above 2^53 tied.

**Fix.** The doubles still exclude documents that cannot compete. `Column.getNumber` supplies the exact value of the others.

**Rejected.** Omitting the further variant, with a warning: its documents would tie as missing values and still be skipped.
**Cost.** One object per value of such a field. The `sum`, `avg` or `median` of several values is still a double.

**Test.** `UnusualInputTest.pagesThroughAdjacentIntegersOfSeveralVariants`.
