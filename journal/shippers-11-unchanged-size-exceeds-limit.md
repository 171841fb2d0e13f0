# shippers-11: a document that did not grow exceeded the limit on growth

**Found by** the independent test of shippers and pipelines. Twenty replacements in a message of 100 KiB got 400.

**Cause.** Each new value counted, and no replaced one was deducted.

**Fix.** The count is an upper bound, and the document is measured again once a sixteenth of the limit has been added, between processors or at the end of a script.
Deducting each replaced value was rejected: a `foreach` that fails keeps its original elements, so a pipeline could collect credit for bytes that remain.

**Cost.** One traversal of each document before its pipeline, not measured.

**Test.** `ProcessorsTest.countsNoReplacedValueAsGrowth` and `countsEachCopyAsGrowth`.
