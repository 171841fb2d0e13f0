# library-7: Small incompatibilities

Found by the independent test of clients.

**Causes and fixes.** The Python client 9.3 sends `exclude_vectors: false`, `_source` in `_delete_by_query`, and POST to `_cat/count`; all are now accepted. `ingest` took a JSON array
with U+2028 for text, because `.` in its pattern matched no line separator.

**Unchanged.** `HEAD` of an empty selection gets 404 also with `allow_no_indices`, as in earlier releases. The manual now says so.

**Tests.** `ExternalClientsIT.pythonDocumentClassSearchesAndDeletes`, `CommandLineIT.ingestRefusesAnArrayWithALineSeparator`.
