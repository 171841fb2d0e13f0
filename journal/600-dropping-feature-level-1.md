# Dropping feature level 1

Release 0.4.0 runs at levels 2 and 3. That closes six faults by deletion, and older data still opens after a stop of the whole cluster.

## Problem

retention-6, template-3, route-1, core-10, resign-1 and known-27 in a mixed cluster each needed a node of 0.2.0, or the possibility of a rollback to one. Each fix at level 1
had been a refusal or a second code path, about twenty in all. Their last commit is e5e1a84d.

## Options

| Question | Options | Chosen |
|---|---|---|
| Who raises the level of old metadata? | An operator's finalization cannot, because no node of 0.4.0 may register at level 1. Reading a missing entry as 2 would let nodes of 0.3.0 and 0.4.0 disagree about one version. | The leader, in the plan of the first registration of its own release. It ignores the stored registrations of old nodes, which are stopped. |
| How does the leader know that the old nodes are stopped? | The handshake compared only the higher of both levels. A node of 0.4.0 claims 2, which an unfinalized 0.3.0 supports, so one upgraded controller could have been elected and ended the rollback of a running cluster. | A node also refuses a peer that belongs to a cluster and claims a level below its minimum. So only a majority of upgraded controllers can elect one. A peer with an empty directory claims its release's minimum, and is accepted. |
| Which directories open? | Only those at a supported level, as before. | Any up to the release's highest. A node that missed a finalization no longer needs a run of the release between. |

## What stays

A refused node must leave its directory readable by 0.2.0, so compaction in steps and the shared encoding of mappings still test for level 2.

## Wrong guess

Changing `Release.CURRENT` looked sufficient. It refused every old directory, and let a node of 0.4.0 into a running cluster at level 1.

## Tests

`ReleaseUpgradeIT` (0.1.0 and 0.2.0 under load; an unfinalized 0.3.0 that is refused, rolled back and then upgraded), `ClusterFixtureIT`, `FeatureLevelPlannerTest` and `TransportTest`.
`MappingLevelsTest` and the test of a revocation without leases went with their subjects.
