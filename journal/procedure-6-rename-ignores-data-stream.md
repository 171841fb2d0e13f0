# procedure-6: A restore ignored a pattern for the name of a data stream

Found by the independent test of procedures. With `"rename_pattern": "^logs-(.+)"`, a restore renamed nothing, and a deleted
backing index rejoined the live stream.

**Cause.** The pattern was applied only to the index's name, which starts with `.ds-`.

**Fix.** A pattern that leaves a backing index unchanged, but would change its stream's name or its own name without the prefix, gets a 400.

**Test.** `RestoreIT.refusesToRenameADataStream`.
