# backup-10: An upgrade used the conversion of an earlier, refused start

**Found by** the independent test of backup and upgrade. 0.1.0 had rejoined in between, and the upgraded cluster asked for
`recover-metadata`.

**Cause.** An existing Raft log was taken for an interrupted migration.

**Fix.** If both directories exist, the old one is converted again if it has metadata and is the more advanced. The earlier conversion stays
as `raft-stale`.

**Rejected.** Converting only after a peer has accepted the node cannot work for a sole controller, or for the first one of a full restart.

**Test.** `ControllerMigrationTest.keepsTheMoreAdvancedOfTwoLogs`.
