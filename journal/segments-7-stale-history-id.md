# A force-promoted shard was never archived

Found by the independent test of the search index. After `allocate_stale_primary`, `_ilm/explain` said "the writes of shard 1/0 have not settled on its primary" until the node restarted.

## Cause

`LocalCopy` held the history id that the store had when it opened. A forced promotion raises the id of an open store. The archive compared the two, and snapshots and
remote reads ([segments-8](segments-8-point-in-time-reads-other-history.md)) used the old one.

## Fix

`LocalCopy.historyId` reads the store. `StoredCopy.createHistoryIdReader` follows a promotion, which keeps every stable operation, and stops at a file copy, which does not. A plain
read of the store's state would have given an open view the id of the history that replaced its own.

Closing and reopening the copy at the promotion was rejected: the search index's directory is named by the id, so searches would wait for a rebuild just after an outage.
That rebuild still happens at the node's next start, as before.

## Cost

One uncontended lock per archive, snapshot task or remote read.

## Tests

`RetainedHistoryTest#historyIdFollowsAForcedPromotionButNoFileCopy`, and `PromotionIT#operatorWhoNamesTheLostNodeCanPromoteAStaleCopyWhichIsThenArchived`.
