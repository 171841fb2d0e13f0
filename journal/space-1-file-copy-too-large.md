# space-1: A file copy onto a disk that is too small repeated without end

**Found by** a developer's test of a tester's lead: three nodes, a shard of 400 MB, and one disk with 250 MB above its flood stage. The node reached the
flood stage every 5 s, which removed its other copies from their in-sync sets each time. After 1.7 GB of transfers one attempt completed, and left the node at the flood stage.
The independent test of partitions also found it (partition-4): a drain never ended, and one attempt failed the log of its target.

**Cause.** Nothing compared the size of a file copy with the free space. The fix of replication-6 deletes the files at the flood stage and starts again.

**Fix.** Before each chunk, the receiver compares the missing bytes with the space above the flood stage, plus the stale and detached files. If they do not fit, it deletes
what it has received and reports the copy as in shard-1, so the controller builds it elsewhere. The primary keeps offering it, so freeing space is enough.

**Rejected.** Checking only at the start: two file copies that each fit would still fill the disk together.

**Cost.** Two `statvfs` calls per chunk. The search index is not counted. See also [placement-3](placement-3-file-copy-needs-the-reserve.md).

**Test.** `RetentionScenarioTest#fileCopyThatCannotFitIsReportedAndWaitsForSpace`, `FileCopyTest#fileCopyReleasesItsFilesOnceTheRemainderNoLongerFits`.
