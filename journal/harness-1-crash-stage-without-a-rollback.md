# harness-1: A crash test could start without an operation to roll back

A run of the whole suite on two shared cores found it: `CrashStageIT.unacknowledgedOperationsOfAnOldPrimaryStayRolledBackAfterACrashAtEachCatchUpStage`
waited in vain for `reconciliation.rolled_back`.

**Cause.** The test sent random writes for 1.5 s to a cut-off primary, and assumed that it had stored one. The logs show that it held none at its restart.
The node was 6 s old and reported overload; why it stored none of about a dozen writes was not determined. None of them was acknowledged.

**Fix.** In the test: it also waits until the primary's local checkpoint exceeds every number that it had assigned when it was cut off. Its checks are unchanged.
