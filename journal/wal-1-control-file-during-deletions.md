# wal-1: deleting indices could stop a node's storage

**Found by** the run on 20 machines ([940](940-twenty-machines.md)), once in about 250 deletions of hundreds of copies on a node. The code is unchanged since before 0.4.0.

**Symptom.** While 18 indices were deleted, one node logged `storage stopped` with a `NoSuchElementException`, failed its 168 remaining copies, and restarted itself 9 s later.

**Cause.** Trimming the log sorted the flushed positions with `new TreeMap<>(map)`. For a sorted map, that reads the size and then exactly so many entries, and the map was concurrent. A removal in between threw.
An addition would silently leave the last copy out of the control file, so that the next start compares its manifest with a higher position than it recorded. That was shown only by the unit test.

**Fix.** The entries are copied by iteration, which visits every entry that stays. No other concurrent sorted map is copied that way.

**Test.** `WalDirectoryTest` failed for both directions without the fix. The race was not repeated on processes.
