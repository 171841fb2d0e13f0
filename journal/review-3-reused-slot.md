# review-3: A copy kept its old operation in a slot that the primary assigned again

Found by the second reader of the tests, once simulator runs no longer ended at the loss of every candidate (2 of 60,000 seeds). Not run on real processes.

**How it showed.** In-sync copies had different versions of a document, with equal checkpoints.

**Cause.** An undetected old image that is promoted alone has lost a term, and assigns that term's slots again. The history comparison
covered only a copy's stable slots. A copy that held a lost operation above its global checkpoint took the primary's operation for a duplicate and
acknowledged it. So it lacked a write that was acknowledged after the loss, and the shard did not stop as the limit promises.

**Fix.** The report has the terms of the held operations, in a trailing field that 0.2.0 skips. The primary declares a history conflict if one is of an
earlier term and above the promotion's voids, or in a slot that it holds in another term. Both violate P2, so neither occurs otherwise.

**Rejected.** Comparing the held slots with the primary's highest one needs no field, but misses the case once the primary has written past them.
Rolling the operation back would delete what may be the only copy of an acknowledged write.

**Remains.** If a further promotion has voided the slot before the copy reports, its operation looks unacknowledged and is rolled back. The copies then agree.
Since 0.4.0 a single image is promoted only by an operator, in a new history, so this needs two undetected images or a sole candidate (known-1).

**Tests.** `HistoryConflictScenarioTest.shardStopsAnsweringWhenACopyHoldsAnUnstableOperation*` failed before; each condition has a mutation.

**Cost.** A few bytes per report. A copy or primary on 0.2.0 is not checked.
