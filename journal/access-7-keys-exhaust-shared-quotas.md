# access-7: One tenant's keys took all scrolls and background tasks of a node

Found by the independent test of access. With 14 keys, a tenant left no scroll, point in time or async search for others. Its results outlived its deletion by 30 days.

**Cause.** Each key had a share of its own, and a tenant can create keys.

**Fix.** Such a key is charged to its owner (`Authorizer.describeQuotaOwner`). A key that an administrator issued keeps its own share, because those stand for different tenants. The slow log still names the key.

A change of a credential cancels its async searches, and its results are the first to make room for any caller. Removing them at once was tried: a client's `DELETE` of its result then got 404.

A deleted user's scrolls and points in time stayed for up to 24 hours. Each node now closes those of that user's share when it applies the deletion.

**Remains.** A scroll or point in time belongs to whoever may read its indices, so it deliberately survives the deletion of a key, as in a rotation. One that is being opened while its user is deleted stays until it expires.

**Tests.** `TenantKeysIT.leavesScrollsAndPointsInTimeForOthers`, `closesOnlyTheScrollsAndPointsInTimeOfADeletedUser` and `leavesBackgroundTasksForOthersAndReleasesThoseOfARevokedKey`.
