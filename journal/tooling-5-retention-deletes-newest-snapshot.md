# tooling-5: A retention deleted the newest snapshot of its policy

Found by the independent test of the operator's tools. With `max_count: 1` and a snapshot that started as the previous one ended, the newer one was deleted in 17 of 40 rounds.

**Cause.** Snapshots were ordered by the metadata version, read before the lock of the repository. Two runs could have the same version, and their random names then decided.

**Fix.** Under the lock, a run takes a number above those of all earlier runs of its cluster. That also holds after a loss of metadata has lowered the version. The version stays the minimum, so the numbers of release 0.4.0 remain comparable, and its ties are decided by the clock.

**Cost.** One more listing per snapshot. The descriptions were already read.

**Test.** `StoreFaultTest.laterRunOfAPolicyHasAHigherNumber`.
