# segments-5: A point in time exhausted the heap after its copy had moved

**Found by** the independent test of search segments, with a sort on 1.5 million unique URLs and 256 MB of heap.

**Cause.** A closed index has no directory, so restored terms were built in byte arrays and kept there.

**Fix.** They go to a file in `path.data` that is unlinked at its creation, so nothing has to delete it. The disk and mapping budgets apply as to any restored terms.
A restored file is now mapped through the channel that wrote it, so a directory that is deleted in between does not fail the search.

**Cost.** Such a search takes disk space on the old node until the view closes, or the budget evicts the file.

**Tests.** `FileBudgetsTest.viewOfAClosedIndexRestoresTermsIntoABudgetedFile`, and `RetainedViewHeapIT.boundsTheHeapOfAPointInTimeAfterItsCopyMoves`, which now requires an answer.
