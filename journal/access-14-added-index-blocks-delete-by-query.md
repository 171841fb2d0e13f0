# access-14: A role for a data stream could not delete by query once an index was added

Found by the independent test of access. `_delete_by_query` got a 403 that named the permitted stream.

**Cause.** After the resolution, it checked `read` again on each index's own name. Scrolls, points in time, snapshots, `_field_caps` and the health of indices did the same.

**Fix.** They share `IndexResources.isResolvedIndexAllowed`, which also accepts the stream to which the index is added at that moment.

**Rejected.** Letting the stream's role address the index by its own name. Adding an index needs only `manage` and `read` on it, and would then grant writing to it.

**Test.** `TenantIndicesIT.reachesAnAddedIndexThroughItsDataStream`.
