# controller-13: A node that missed `recover-metadata` blocked every election

**Found by** the independent test of the controllers. It first returned during a restart of the controllers, and no log had an error.

**Cause.** Before an election, a witness was compared only with the snapshot. Its Raft index belonged to the lost history, and no log was
that long.

**Fix.** A controller without a leader also compares each witness with its whole log, once. If that satisfies it, the index is dropped, and
the vote rule of Raft protects the entries.

**Cost.** One replay of the log, on each controller that has had no leader and an unmatched witness for a second.

**Test.** `ControllerClusterTest.nodeThatMissedARecoveryDoesNotBlockTheNextElection`.
