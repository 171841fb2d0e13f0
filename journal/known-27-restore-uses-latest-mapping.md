# known-27: A restore indexed under the latest mapping

A documented limit of 0.2.0. A field below `dynamic: false` or a multi-field that is mapped later is searchable only in later
documents of the original, but was in all documents of the restored index. After a change to `dynamic: false`, or a new
`constant_keyword`, the answers differed too.

**Cause.** A restore writes through the ordinary write path, which stamped each batch with the current mapping version. A snapshot
held only the latest mapping.

**Fix.** A snapshot lists the earlier mapping versions. The restore creates the index with the first, stores the
dynamic fields, and adds the other versions. Each write request names the version of its documents. The dynamic fields come first,
because the latest mapping can redefine one with a further multi-field, which the earlier documents must not get.

**Before the finalization.** The first fix waited for feature level 2, because 0.2.0 refuses unknown JSON keys. The versions are now a trailing field of the file, which it skips.
A restore at level 1 creates the index with the latest mapping and ends each transaction with it, because 0.2.0 can resume the restore after a rollback.

**Rejected.** Restoring all shards one mapping version at a time needs no new message field, but reads the increments once per
version, and cannot repeat an earlier step.

**Cost.** The mapping versions count toward the metadata limits, as in the original. A mapping update gets 503 during the restore.

**Limit: snapshots that 0.1.0 or 0.2.0 took.** No fix is possible, so their restore returns a warning. Take two indices with `"dynamic": false` and the document `{"a": 1}` under version 0. The first maps `a` in version 1.
The second maps it in version 0, and its version 1 adds only the `_meta` that the first had from the start. Their snapshots have the same mapping and operations, but only the second index finds `a:1`.
A restore also uses the latest mapping while a node of 0.2.0 is in the cluster, because its primaries cannot write under another version.

**Tests.** `RestoreIT.restoredIndexMatchesWhatTheOriginalDid` and `restoresMappingVersionsLargerThanATransaction`.
`SnapshotUpgradeIT` restores before the finalization and after a rollback, and expects the warning and the latest mapping for a snapshot of 0.2.0.
