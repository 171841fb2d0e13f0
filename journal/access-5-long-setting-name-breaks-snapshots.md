# access-5: One tenant's index setting made all snapshots fail

Found by the independent test of access. After an index got a setting with a name of 50,000 characters, snapshots and listings of the repository got 500.

**Cause.** A snapshot's description has the names of settings as JSON keys. It was read with the limits for a client's JSON, which the prefix `index.` exceeded.

**Fix.** A description is read with `Json.OUTPUT_MAPPER`, which accepts whatever was written, so existing repositories work again. A new name has at most 32,000 bytes,
since earlier releases and clients still have the limit.

**Tests.** `TenantIndicesIT.takesASnapshotOfTheLongestSettingName` and `readsAndTakesSnapshotsOfALongerNameThatRelease4Stored`.
