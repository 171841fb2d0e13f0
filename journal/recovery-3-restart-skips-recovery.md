# recovery-3: A controller's restart just after `recover-metadata` skipped the recovery

**Found by** the independent check of the recovery fixes. A stale copy was promoted alone, and an acknowledged write was lost. Release 0.2.0 has it too.

**Cause.** Until its commit, the accepted loss was only in memory, while the gates were already open. A leader that had restarted, or had missed its approval, served the old metadata.

**Fix.** Every voter writes `metadata-loss.pending` and answers before any gate is approved. It reads that file at a start, and deletes it once the recovery is applied.

**Cost.** One round trip and one file. A controller of 0.2.0 still forgets the loss when it restarts.

**Test.** `ControllerClusterTest.acceptedLossSurvivesARestartBeforeItsCommit`.
