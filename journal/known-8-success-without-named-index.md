# known-8: A snapshot succeeded without an index that it named

A documented limit of 0.2.0. A program that started a snapshot and then deleted its index saw `SUCCESS`.

**Cause.** Every index that was deleted meanwhile was omitted, so that a policy could not fail a snapshot of a pattern.

**Fix.** The snapshot fails if the request lists that index by name. Patterns, aliases and data streams still omit a deleted
index, and say so in `reason`.

**Unchanged.** `verify_reused_files: false` can reuse a damaged file. No check is possible without the reads that this option,
which is off by default, asks to omit.

**Test.** `RestoreIT.snapshotFailsIfAnIndexThatItNamesIsDeleted`.
