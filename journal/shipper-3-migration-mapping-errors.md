# shipper-3: The migration script ended with a traceback on two ordinary mappings

Found by the independent test of clients.

**Cause.** OpenSearch adds `print_format` to a detected date such as `2027/01/02`, which seqstore refuses. And a shipper's first line can give a field another type than the old index has.

**Fix.** The script drops `print_format`. A field cannot change its type, so the script reports that conflict and can copy the index under another name.

**Test.** `ExternalClientsIT.documentedMigrationCopiesAConflictingIndexUnderAnotherName`.
