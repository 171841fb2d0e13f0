# known-27: A restore indexes under the latest mapping (open)

A documented limit of 0.2.0. With `dynamic: false`, a field that is mapped later is searchable only in later documents of the
original, but in all documents of the restored index.

**Cause.** A restore writes through the ordinary write path, which stamps each batch with the current mapping version. A snapshot
holds only the latest mapping.

**Fix.** Not attempted. Snapshots of 0.1.0 and 0.2.0 lack the earlier mappings. For new ones it needs a snapshot format with the
mapping history, and a write request that names its mapping version. No source is lost or changed.

**Test.** `RestoreIT.restoredIndexMatchesWhatTheOriginalDid` is expected to fail.
