# controller-14: A disk from before `recover-metadata` stopped the recovered cluster

**Found by** the independent test of the controllers. The leader resigned, and the log asked to accept a second loss.

**Cause.** The recovery skipped versions and ids, but not Raft terms, so the lost log was the most advanced.

**Fix.** Every recovery, also an automatic one, continues in the next million of terms. That alone does not suffice, since Raft replaces
neither a snapshot nor an entry with an equal id. So a member that rejoins with a log of an earlier million replaces it, once the gate knows
the later one. Erasing it at once caused simulator-3.

**Not changed.** Two separate recoveries from one old state reach the same terms and ids. The witnesses of the first then stop the second,
as for any rollback. A recovery by 0.2.0 skipped no terms.

**Test.** `ControllerClusterTest.controllerWithADiskFromBeforeARecoveryCatchesUp`.
