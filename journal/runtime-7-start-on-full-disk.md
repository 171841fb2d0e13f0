# runtime-7: A start on a full disk exhausts the heap

**Found by** the independent test of the runtime. Each start ended with `OutOfMemoryError`.

**Cause.** The replay kept its batches in the heap, while their earlier, uncommitted copy occupied the disk.

**Fix.** A start on a full disk truncates the uncommitted end of each last segment, and reuses that space for the replay.

**Cost and limits.** None. Batches still stay in the heap if another process takes that space.

**Test.** `DiskSpaceTest#startOnAFullDiskReleasesTheUncommittedEndOfASegment`.
