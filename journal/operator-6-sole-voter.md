# operator-6: One start without `cluster.controllers` made a permanent sole voter

**Found by** the independent test of the operator tools. After a disk replacement, the cluster passed through 14 Raft terms per second.

**Cause.** The empty log got the voters `[self]` and became current without any report. It then accepted the real leader's entries, which
name no voters: its own first entry even had the same term and index. So it held the cluster's metadata, and elected itself.

**Fix.** A sole voter follows nobody. It drops every Raft message, and exits on one from a leader, unless the term precedes its snapshot, as
that of a removed leader does. With the corrected list, a sole log without metadata counts as an erased directory.

If the node forms a cluster of its own first, the others refuse it. It would keep serving that cluster, so it exits once most of its
configured controllers have refused it.

**Not changed.** A log that 0.2.0 has
already mixed ends its node at the leader's first message, and must be erased.

**Test.** `ControllerClusterTest.soleVoterOfAnotherClusterStopsOnceItsListNamesTheControllers`,
`RaftGroupTest.erasedVoterThatStartsAloneStopsAndRejoinsWithTheCorrectVoters` and
`soleVoterIgnoresTheRemovedLeaderOfAnEarlierTerm`.
