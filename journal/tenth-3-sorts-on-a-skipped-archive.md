# tenth-3: a sort on a flattened key of a skipped archive got 400

**Found by** the independent test of the fix of [fourth-2](fourth-2-skipped-archive-and-flattened-keys.md). Three invalid requests got 200 instead.

**Cause.** Only aggregations and their option `missing` opened the archive.

**Fix.** So do a sort with options, a `format`, and the `after` of a `composite`, if they name such a key.

**Test.** New cases of `RepositoryOutageIT.aggregatesAFlattenedKeyOutsideTheTimeRangeOfAnArchive`, which failed before.
