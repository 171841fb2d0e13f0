# piped-7: one index at its field limit failed `FROM app-*`

**Found by** the independent test of ES|QL and live tail. A query that named no field got 400.

**Cause.** Another index gave the column, and the full index has no doc values for it.

**Fix.** That index reads the values from its sources, as it did for strings. One that does not fit the type is null, with a warning.

**Cost.** Such a column loads the documents of that index.

**Test.** `EsqlApiIT.readsAFieldThatIsPastTheLimitOfOneIndex`.
