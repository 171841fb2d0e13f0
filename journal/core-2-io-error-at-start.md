# core-2: An I/O error in one copy ends the node at every start

**Found by** the independent test of the core, with EIO on a manifest or on the last `.idx` file.

**Cause.** Recovery isolated only corruption. Any other exception left `NodeStorage.open`.

**Fix.** Such a copy stays closed, and keeps its files and its log records. It reports itself as failed, not as lost, so it never makes an old
image the only candidate. A primary rebuilds it; otherwise the node restarts itself and tries again. Damage of the log that
such a start finds still marks the copy as corrupt, because the next start may not see it.

**Rejected.** Marking the copy as corrupt turns a brief shortage of descriptors into a salvage of an intact last copy.

**Cost.** None. An unknown format version still refuses the start.

**Test.** `FailedCopyTest#ioErrorDuringRecoveryFailsOnlyItsCopy`, `#lossOfLogFileMarksUnreadableCopyAsCorrupt`.
