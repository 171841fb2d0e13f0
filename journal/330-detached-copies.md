# Absent copies keep their assignment, and no copy is destroyed at once

Two faults of 0.1.0 deleted intact files. With both replicas of a compacted shard killed for 10 s and a spare node, the copy that was
built early displaced the replica that returned last, which deleted its files. And controllers of two builds that disagreed on placement
made nodes delete all three copies of a shard and create empty ones, with green health. The code is in commit 8bc1a31.

## Assignment

`AbsentCopyIT` reproduced the first fault: the original set of nodes never came back.

| Option | Outcome |
|---|---|
| No early rebuild | The shard refuses writes for 10 minutes although a spare node exists. |
| Protect absent copies, and drop the newest copy id when there is a surplus | Needs no new field. But rack and primary preferences must come first for an ordinary reduction of replicas, and then an original loses to an early copy that became primary. |
| **Protect absent copies, and flag the early one as `extra`** | Exact. The flag is cleared once the shard has no more assignments than copies. |

## Keeping files

| Option | Outcome |
|---|---|
| Leave the files in `copies/` | The shard cannot be assigned to the node again, and a corrupt copy cannot be rebuilt. |
| Rename the directory | Does not cover a file copy from another history, which replaces files inside a live directory. It would also need a second crash-safe protocol. |
| Detach as soon as the metadata shows a new history | Too early: the operator may still force a promotion of that node, which would then be empty. |
| **Hard-link the files into `detached/`, then run the existing deletion or installation** | One mechanism for all three cases, and no extra space at that moment. A crash in between leaves a duplicate, never a gap; `CopySalvageTest` crashes at every file operation. |

A failed copy cannot flush, so its descriptor names a range of the write-ahead log, which stays retained. The range also keeps
the records of its successor on the same node out of an export.

## Telling a deletion from a loss

| Option | Outcome |
|---|---|
| The node saw the index disappear | Wrong: it also disappears when an operator accepts a loss of metadata. It misses nodes that were down. |
| Record the id ranges that a loss of metadata skipped | Exact and tiny, but absence still means "delete", so a bug in a migration would destroy data. |
| One range set of deleted ids | Rewritten on every deletion, with as many ranges as there are live indices. |
| **One entry per deletion, for the last 4,096** | Positive evidence. Without it, the cost is disk space for 12 hours. |

Two choices go beyond the design. Files outlive the retention window while their shard is unavailable, since they may be the last
ones. And a node at the flood stage does not count its own missing copy against "green": otherwise the kept files of a corrupt copy could
block its rebuild until the window ends.

## Empty shards

A node creates an empty copy that counts as complete only for term 0 of a shard that it never knew to have a primary, or when the
history id rises. A field in the metadata could have marked forced promotions, but the rule exists for the case in which the metadata is wrong.
The first draft blocked creation whenever a detached copy existed. That would have deadlocked a new shard whose only copy was
corrupt, so a detached copy records history 0 unless it had a primary.

## Clocks

The retention floor compared the primary's wall clock with the controller's, so a jump cost a file copy. Running time alone would
never end a window that is longer than the interval between restarts. The wall clock now counts only for the time before a copy is opened.
Detached copies use running time alone, because the low watermark bounds them. The documented effect of a jump on
`index.gc_deletes` did not exist: it was already measured in running time.

## A corrupt last copy

Repair in place stays rejected (121). The documented salvage, however, started from an empty shard even if a stale copy held the damaged block.
`salvage --from-seq-no` exports only what the stale copy lacks; `DetachedCopyIT` loses nothing that way.
