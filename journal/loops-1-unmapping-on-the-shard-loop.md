# Deleting many shards paused writes

Found in the overload runs of [920](920-breaking-the-feedback.md): the deletion of 16 indices closed 680 copies on one shard thread, at about 6 ms each.

## Cause

The shard loop closed each search index, and so unmapped its segments. Each file has a shared arena, whose closing takes a handshake with every thread of the JVM. That is slowest on a busy machine.
The planning thread did the same for a failed index, and so does a move, which closes the old copy.

## Fix

The loop still closes the index, which stops all changes to its files and frees its heap. Only the unmapping goes to a thread of its own. It uses no path, so a successor in the same directory need not wait, and the mapping budget counts
each file until it is gone.

Closing the whole index in the background was rejected: a successor would have to wait for it, and its tails would outlive their budget.

By reading, opening a copy and deleting its stored files already run on other threads. The slowest bulk during the creation of 1,500 shards took 0.01 to 0.39 s, which followed the load of the machine.

## Measurement

One node with `node.processors=2` deleted 1,500 copies with 3,000 segments beside small bulks to another index, on a busy machine. The builds alternated; the first is 80ea2e82, and the second has other fixes too.

| | Before | After |
|---|---|---|
| The slowest bulk, s | 0.86; 0.76; 0.63 | 0.25; 0.09; 0.13 |

## Cost

One more thread. The disk space of the segments returns when they are unmapped, which took about 1 s here. The loop still logs one line per copy.

## Tests

`StalledThreadIT#indexIsRecreatedWhileTheFilesOfItsPredecessorAreStillMapped`, and `FileBudgetsTest#deferredUnmappingKeepsItsBudgetAndLeavesTheFilesOfASuccessor`.
