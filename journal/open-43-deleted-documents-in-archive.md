# open-43: An archive held deleted documents

Found by reading, and listed as a limit of release 0.4.0. With a point in time from before a deletion, the index was archived although compaction could not drop the document.

**Cause.** The upload ran a compaction, but did not check that it had dropped everything. Leases and absent copies hold compaction back.

**Fix.** An upload fails with 503 while its copy has superseded versions or tombstones, and is repeated. `_ilm/explain` shows the reason. The id of a deleted document still stays for `index.gc_deletes`, as in a local copy, and its terms stay with `force_merge_index: false`.

**Cost.** An index with deletions or overwrites stays on local disks until such a view closes, or the copy returns or is replaced. An index of appended lines never waits.

**Test.** `ArchivedSearchIT.waitsUntilCompactionHasDroppedDeletedDocuments`.
