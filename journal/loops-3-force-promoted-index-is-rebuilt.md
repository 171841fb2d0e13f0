# A force-promoted copy rebuilt its search index at the next restart

Found by reading, during the fix of [segments-7](segments-7-stale-history-id.md). On processes, the copy lost all of its segments at the restart, and fetched them again.

## Cause

The index's directory is named by the history id at the opening of the copy. A forced promotion raises the id while the copy stays open, so the next opening took the directory for that of another history.

## Fix

Once the copy is in sync in the new history, each commit makes sure that the directory has a marker with its next name. An opening that lacks its directory renames the sibling with that marker.

| Rejected | Reason |
|---|---|
| Rename at the promotion | Running tasks hold the old path. |
| Take over any sibling | After a file copy, it indexes another history's documents. |
| A symbolic link | Tools that copy a data directory treat it in different ways. |

## Cost

Two fsyncs per forced promotion. An earlier release deletes the directory and rebuilds, as before. So does a restart before the first commit in the new history, which follows within `indexing.max_delay`.

## Test

`PromotionIT#forcePromotedCopyKeepsItsSearchIndexThroughARestart`.
