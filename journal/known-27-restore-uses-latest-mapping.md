# known-27: A restore indexed under the latest mapping

A documented limit of 0.2.0. A field below `dynamic: false` or a multi-field that is mapped later is searchable only in later
documents of the original, but was in all documents of the restored index. After a change to `dynamic: false`, or a new
`constant_keyword`, the answers differed too.

**Cause.** A restore writes through the ordinary write path, which stamped each batch with the current mapping version. A snapshot
held only the latest mapping.

**Fix.** From feature level 2, a snapshot lists the earlier mapping versions. The restore creates the index with the first, stores the
dynamic fields, and adds the other versions. Each write request names the version of its documents. The dynamic fields come first,
because the latest mapping can redefine one with a further multi-field, which the earlier documents must not get.

**Rejected.** Restoring all shards one mapping version at a time needs no new message field, but reads the increments once per
version, and cannot repeat an earlier step.

**Cost.** The mapping versions count toward the metadata limits, as in the original. A mapping update gets 503 during the restore.
Release 0.2.0 cannot read a snapshot with earlier versions. Older snapshots do not contain them, so no fix is possible for those.

**Tests.** `RestoreIT.restoredIndexMatchesWhatTheOriginalDid` and `restoresMappingVersionsLargerThanATransaction`.
