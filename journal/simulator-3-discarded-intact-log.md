# simulator-3: A controller discards an intact log after a recovery

**Found by** the simulator, in seed 550046494, one of about 470,000. It stays open: it was found too late to test a change of the Raft rules.

**Cause.** By reading: since controller-14, a rejoining member discards any log from before a recovery, also one that is a prefix of the recovered
log, and counts as replaced until it has caught up. After a power loss in that time, two of three directories were replaced, which needs an
approval. The third still had every entry.

**Not tried.** Discarding only a log that the recovered one contradicts, which needs a comparison that the status does not allow yet.

**Test.** `RaftGroupTest.intactLogThatMissedARecoveryIsKept`, expected to fail.
