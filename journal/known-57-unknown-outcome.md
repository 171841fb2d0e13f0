# known-57: A retried write can end with `outcome unknown` (open)

Found by the history checks: 5 of 90 million operations. The answer is true and loses nothing, but a shipper that resends items without ids can store them twice.

**Why it stays.** No change was tried. In each case the evidence is gone: the first attempt stored nothing or was rolled back on a node that has failed, while later writes may have built on it, or its record was compacted. Executing again could apply the item twice, and any other status could be false. A definite answer needs the result of every item, failures included, replicated before a later write may see it, and kept without limit. That is another protocol, in which writes to one document wait for each other. [runtime-6](runtime-6-clock-ahead.md) removed the one cause that made the error frequent.

**Test.** `RetryScenarioTest.retriedUpsertHasNoDefiniteOutcomeAfterTheDeleteBeforeItIsRolledBack` is an expected failure.
