# suspects-6: Another cluster deleted a snapshot between two attempts of its restore

Found by the test of earlier leads. S3 throttled the restore for over 20 s, and a repeated deletion got 200.

**Cause.** The lock lasted for one attempt, and ended with its process.

**Fix.** The coordinator keeps the lock until the entry of the restore is gone. From feature level 4, the restore also has a pin in `restores/`, which outlives a restart and an outage. The entry is removed only after the pin. A full or read-only store can still be restored from, without a pin. In S3, a deletion that has already passed its checks won against a restore that started then, until [a later fix](deletion-during-start-of-restore.md).

**Cost.** A cluster that is destroyed during a restore leaves its pin, and that deletion needs `accept_data_loss=true`. After the indices of a waiting restore are deleted, the lock stays for up to 5 s.

**Test.** `RepositoryLockIT.snapshotIsNotDeletedDuringItsRestoreInAnotherCluster`, which used to expect a deletion after the kill, and `abandonedRestoreDeletesItsPinAfterARestart`; `StoreFaultTest.snapshotStaysWhileAnotherClusterHasPinnedItsRestore`.
