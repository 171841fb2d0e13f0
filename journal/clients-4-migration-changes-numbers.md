# clients-4: The documented migration changed numbers

Found by the independent test of clients. 1799443200123456789 became 1799443200123456800, and `2.0` became `2`.

**Cause.** elasticdump parses numbers as doubles.

**Fix.** The manual has a script for opensearch-py that reads numbers as decimals, and stops at a failed item.

**Rejected.** `--support-big-int` turns a string of 32 digits into a number.

**Test.** `ExternalClientsIT.documentedMigrationKeepsEverySource` runs the script of the manual against OpenSearch.
