# columns-6: A valid bulk got 500 if its body ended a pooled buffer

**Found by** the independent test of the column format: 3 to 5 of 400 identical bulks got `fromIndex(4194107) > toIndex(4194087)`.

**Cause.** `LineSplitter` does not split the last 64 bytes of an array, but passed a document that started in them to `FragmentMatcher`. Every 32nd row
is compared with its predecessor, and that comparison had a negative length. The fuzzer had no action lines between its documents, so an
earlier document always crossed the limit and ended the splitting.

**Fix.** Such a document goes to the validator.

**Cost.** One comparison per document.

**Test.** `LineSplitterTest.validatesALastDocumentThatStartsInThePadding`.
