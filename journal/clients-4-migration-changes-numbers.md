# clients-4: The documented migration changed numbers

Found by the independent test of clients. 1799443200123456789 became 1799443200123456800, and `2.0` became `2`.

**Cause.** elasticdump parses numbers as doubles.

**Fix.** The manual has a script for opensearch-py that keeps the text of each number, and reports each document that it could not copy. Its first version used
`Decimal`, which wrote `1.5e1` as `15`, and took every 409 for "already copied"; the independent check of the fix found both (api-3).

**Rejected.** `--support-big-int` turns a string of 32 digits into a number.

**Test.** `ExternalClientsIT.documentedMigrationKeepsEverySource` runs the script of the manual against OpenSearch.
