# history-7: The allocator treated a node with a failed disk as healthy

**Found by** the independent check of recorded histories. A red shard got no extra copy, and a drain moved copies to that node.

**Cause.** The metadata had no state for it.

**Fix.** A node reports an I/O failure, or a log that has completed no write for 8 s, from its heartbeat thread, since the regular report
reads the disk. The leader publishes `DiskState.FAILED`, which has the effects of impaired links. Below feature level 2 it publishes those
instead.

**Cost.** One failed copy keeps new copies off its node until the node restarts itself.

**Test.** `ControllerStateMachineTest.shardThatRefusesWritesGetsAnExtraCopyBesideOneOnAFailedDisk`, `LogStallDetectorTest`.
