# One file for the Raft log

Term, vote, snapshot and entries share one append-only file whose frames are in Base64, so a torn frame is recognizable and an election step takes one fsync.

## Options

| Question | Options | Choice |
|---|---|---|
| Files | Segments, a term file and snapshots, as Ratis has. Their combinations after a crash caused most of its repair code. Or one file that a snapshot replaces. | One file. It is small, and no crash separates a snapshot from its entries. |
| Torn or corrupt | The WAL's sector stamps (120), which need padding and a salt. "A zero sector is torn", which `MemoryDisk`'s byte-wise tears break. Or an encoding without zeros. | Base64: a third more bytes for entries, and none for the snapshot. A newline as the end of a frame was rejected, since one flipped bit makes it a letter. |
| Repair at the start | Truncate in place, or always write a new file | Always. It also makes durable what a crash or a failed fsync left in the page cache. A full disk keeps the member out until it can write. |
| Sole controller | A snapshot per change (031), or a second copy of the log | A second copy |
| Detecting a copied directory | Change time, which `chgrp` and `chmod` reset (B13). Inode number alone, which is reused. Or inode number and creation time. | The last, of an empty marker, because Java reports the modification time where the file system has no creation time |

A copy over the existing directory keeps the inode of a fixed marker, so each new file gets a new marker. A backup from after the last start and
snapshot that is copied over the directory counts as a block-level image.

## What failed

The first rule chose the copy of a sole controller's log with the higher sequence number. Seed 891 failed a rewrite between the two copies, and then
corrupted the new one, whose short prefix won. An intact copy now always wins.

In seed 23352 a write that removed uncommitted entries failed before the record in `path.runtime` followed, so an intact directory looked old.
The record is now lowered first.
