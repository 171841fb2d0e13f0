# leads-2: A handoff to a dead replica ended the candidacy of the only surviving copy

**Found by** the independent follow-up of leads. The replicas lost power, and 0.3 s later the primary got SIGTERM. After its
restart the shard stayed red.

**Cause.** `InSyncManager.resignTo` removed the own copy in the same compare-and-set that named the successor, without any sign
that the successor lived.

**Fix.** A resignation never ends a candidacy; only the successor does, which proves that it runs. A stopping primary, or one at
the flood stage, stays in sync, since the successor reads that cause in the metadata and removes it at once. One with a slow disk
or silent replicas becomes eligible, which spares the successor another 1.8 s.

**Rejected.** Eligibility for every cause is one rule instead of two, but health is red while a copy is eligible, so each planned
restart would show red for a moment.

**Cost.** One more controller commit per resignation.

**Why the simulator missed it.** Its liveness check took the surviving copies from the controller's own candidate sets. Once the
bug had dropped the intact copy, the check saw no survivor and excused the shard, or the dead replicas had been restarted and
served it.

**Test.** `EligibleCopyScenarioTest.stoppingPrimaryStaysACandidateAfterAHandoffToADeadReplica`, a new rule in `ClusterChecker` for
every promotion of every run, and the mutation `RESIGN_WITHOUT_ELIGIBILITY`.
