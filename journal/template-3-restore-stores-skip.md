# template-3: A restore stores `index.lifecycle.skip` below feature level 2

Found by the independent test of the fix of retention-6. After a rollback, 0.2.0 ignores the setting and deletes the index.

**Cause.** `RestorePlan.addIndex` copies the settings without `rejectUnenforceableSkip`.

**Open.** No fix was built. That check would also refuse snapshots of 0.2.0 with the setting.

**Test.** `ExternalClientsIT.restoredSkipSettingSurvivesARollback`, whose last assertion is expected to fail.

**Closed** in 0.4.0, which [has no feature level 1](600-dropping-feature-level-1.md).
