# history-7: The allocator treated a node with a failed disk as healthy

**Found by** the independent check of recorded histories. A red shard got no extra copy, and a drain moved copies to that node.

**Cause.** The metadata had no state for it.

**Fix.** A node reports a log that has failed, or has completed no write for 8 s, from its heartbeat thread, since the regular report
reads the disk. The leader publishes `DiskState.FAILED`, which has the effects of impaired links. Below feature level 2 it publishes those
instead.

**Wrong guess.** At first one failed copy counted as a failed disk; see control-2.

**Test.** `ControllerStateMachineTest.shardThatRefusesWritesGetsAnExtraCopyBesideOneOnAFailedDisk`, `LogStallDetectorTest`.
