# pending-1: An accepted metadata loss outlived a rollback to 0.2.0

**Found by** the independent check of the last fixes, as a suspicion. A test showed the recovery running after the next upgrade. It revokes every primary,
gives degraded shards a new history, and would cover a later loss that no operator has accepted.

**Cause.** Release 0.2.0 ignores `metadata-loss.pending`. The fix of quorum-2 discards it only while another controller leads.

**Fix.** The file also holds the node's incarnation. Every release records a higher one when it registers, which needs a leader that serves, so the file is then deleted.

**Rejected.** Sending the surviving metadata version with the approval. A deciding controller of 0.2.0 sends none.

**Test.** `ControllerClusterTest.acceptedLossIsDiscardedIfThePreviousReleaseHasServedSince`, which renames the file instead of running 0.2.0.
