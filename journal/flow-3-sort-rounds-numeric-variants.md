# flow-3: One integer from 2^63 made `search_after` skip documents

A lead of the independent tests, and the sorting part of known-19. In a dynamic `long` field with an `unsigned_long` variant,
paging by that field returned 5 of 7 documents.

**Cause.** A sort read several numeric variants as one column of doubles, so adjacent integers above 2^53 tied.

**Fix.** The doubles still exclude documents that cannot compete. `VariantExtremes` supplies the exact value of the others.

**Rejected.** Omitting the further variant, with a warning: its documents would tie as missing values and still be skipped.
**Cost.** Such a field is read twice. The sort modes `sum`, `avg` and `median` still use doubles.

**Test.** `UnusualInputTest.pagesThroughAdjacentIntegersOfSeveralVariants`.
