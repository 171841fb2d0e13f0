# migration-1: The migration script dropped the default fields and the default analyzer

A lead of the independent test of clients, shown by the first test below: the copy matched other documents, and the script exited 0.

**Cause.** It copied neither setting.

**Fix.** It copies both. seqstore refuses a default analyzer, so the script exits 1 and names it.

**Test.** `ExternalClientsIT.documentedMigrationKeepsTheDefaultFields` and `documentedMigrationCopiesAConflictingIndexUnderAnotherName`.
