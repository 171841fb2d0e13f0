# shippers-13: A migrated backing index became read-only before it was copied

**Found by** the independent test of shippers. At most 500 of 100,000 documents were copied, also by a second run.

**Cause.** The script created the copy with its policy and a rollover date, so `readonly` or `searchable_snapshot` ran at the next check.

**Fix.** The copy names the nonexistent policy `incomplete-copy` until a run has copied every document. `index.lifecycle.skip` was rejected as the
marker: a repeated run could not tell it from an operator's exemption, and would lift that.

**Cost.** A copy that lacks a document does not expire. `_ilm/explain?only_errors` lists it.

**Test.** `ExternalClientsIT.documentedMigrationAppliesThePolicyAfterTheCopy`.
