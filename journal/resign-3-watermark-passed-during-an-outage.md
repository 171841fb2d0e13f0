# resign-3: A disk that passes the low watermark without a quorum can lose a shard's last files

**Found by** the independent check of the fix of rebuild-1. Release 0.2.0 has it too. All controllers and the shard's assigned copies failed, and the disk with its detached copy grew past the
low watermark. That copy was deleted 4 s after the quorum returned, 2 s before the shard became red.

**Cause.** The disk state comes from the metadata, so the copy is not due during the outage, and the delay of rebuild-1 does not apply. The new leader publishes the disk state before it detects the dead nodes.

**Fix.** No metadata shows that copies are alive, so the timers of rebuild-1 are gone. After the controllers have confirmed that a copy is due, the shard's primary must pass a read barrier, and the in-sync set must still be the same.
Files that lose their assignment on a disk above the watermark were deleted on the node's metadata alone, which had the same fault. They are now detached first, unless that fails.

**No new message.** A primary already answers the barrier of a copy that is not in sync with a denial, and only after every required copy has confirmed the term. So this also works with a primary of 0.3.0. A node with an in-sync copy
uses that copy's barrier.

**Wrong guess.** The barrier first came before the confirmation. It then passed during the outage, the confirmation arrived a minute later, and the test lost the files.

**Rejected.** A leader that publishes no disk state until it has heard from every node would fix only this trigger.

**Cost.** Space is freed up to a second later.

**Test.** `DetachedCopyScenarioTest#diskThatFilledDuringAnOutageKeepsTheLastFiles`, `#primaryWhoseReplicaIsLostPermitsNoDeletion` and `#fullDiskKeepsUnassignedFilesIfTheOtherCopiesHaveJustFailed`. Their nodes fail during the outage.
