# 460: A second reading of changed and waived checks

The reader wrote none of these changes. Other readers checked the replacements; see the later sections.

## Changes before release 0.2.0

| Id | Verdict | Now |
|---|---|---|
| known-62 | Weaker: a wait hid the voids in the lag. | The alerts are evaluated before the wait for zero lag. The metric was fixed as page-3. |
| known-63 | The interval of 135 ms is right: a 200 ms timer on 50 ms ticks can expire after 150 ms. The other change was weaker, because it left the delivery unbounded. | The delivery has a limit of 20 ms. |
| known-64 | Weaker: 4% of the seeds had no final check, and the controller's own distrust of a disk could excuse a loss. | Those runs continue, and their copies must agree or report a conflict. Distrust of an intact disk excuses nothing. **Found [review-3](review-3-reused-slot.md).** |
| known-65 | Weaker: the waiver relied on the verdict under test. The operator's steps are documented procedures. | It also needs a reboot, disk fault or early kill that the simulator has recorded. **Found [review-1](review-1-kill-during-registration.md).** |
| known-66 | As strict: only a copy that reported a corruption since its admission is exempt, and only in a conflict. | Documented. |
| known-67 | As strict: P5 covers no lost disk, and the excuse ends when the copy has caught up. 36df262 narrowed an excuse. | Documented. |
| known-68 | As strict: the checkpoint may fall only to the slot before the replaced void. | Documented. |
| known-69 | Accepted from the code; the seeds were not replayed. Each exemption is one narrow case, and none touches the checks of acknowledged writes. | Unchanged. |
| known-70 | A gap, not a changed check. | Still a gap; the documents name more of it. |
| known-71 | Accepted: a retuned scenario must still pass without its mutation and fail with it. The retunings were not read one by one. | Unchanged. |
| known-72 | As strict: the confirmation must still fail. | Unchanged. |
| known-73 | Stricter for few values; 1% still applies to many. The avoided cases were not tried against OpenSearch, and C4 still has no test. | Documented. |
| known-74 | Weaker for pinned gets, all of which were omitted. Requests to a stopping node are known-56. The old steps of the narrowed scenario cannot occur. | A pinned get may fail only while its node restarts, or if that node's copy was moved or removed as slow. None needed the second excuse. |
| known-75 | Weak: concurrent first values allow any type. | `FirstValueWorkload` adds fields with exactly one correct type under the same faults. |
| known-76 | Stricter: a phase was added and none removed. | `OverloadIT` passed once on 2 cores. The change of primaries remains undiagnosed. |
| known-77 | The watermarks only isolate tests from the host. The reader's timeout hid moves. | The final reads restart after a move, and even seeds of `SoakIT` rebalance after 1 s. Seeds 2 and 4 passed; it is not known that a move met their final reads. |
| known-78 | Weaker: a zero-filled tail within one block was no longer produced. | It is produced again, and `FaultAgentTest` accepts it. Directory changes and mapped writes are still not undone. |

## Changes since release 0.2.0

| Change | Verdict |
|---|---|
| `AbsentCopyScenarioTest` got a finite retention period | Weaker: that turned the P5 check off. It now applies whenever a run is shorter than the retention period. |
| `ManyFieldsIT` went from 150 to 120 indices | Weaker, with no recorded reason. Restored, and it passes. |
| `CredentialVersionsTest` lost its corrupt file | Weaker. Restored, and it passes. |
| `LastFrameTest`, `RaftDirectoryTest` | As strict: a frame can tear only before its sync is recorded. |
| `EvidenceScenarioTest` blocks a link; `carryDiskLosses` | As strict: the image must still wait for what it cannot fetch, and stays lost under a new incarnation. |
| `ScrollRetryIT`, `RestoreIT` | New triggers for the same assertions. |
| `ModelCluster.advanceTime`, `SimulatedGroup.uncheckedNames` | As strict: the jump remains as `moveClock`, and only new tests use the exemption. |
| Mutation texts and seeds | As strict: the texts follow the code, and a seed only shortens the search. |
| Other expected values, feature levels and signatures | They follow the fixes, or are stricter. |

## Runs and wrong guesses

The first 60,000 seeds also showed a Raft follower that never caught up, a regression that 5d40d54d fixed. After the fixes, 120,000 new seeds
passed, 4,847 of them through the loss of every candidate.

- The first excuse for pinned gets exempted every node, because a listing omits the copies of absent nodes. Printing the exempt nodes showed it.
- Counting every distrusted disk as intact raised a false alarm for one with a flipped byte.
- Forbidding all file copies in `AbsentCopyScenarioTest` was too strict; the checker's own rule passes there.

## Reading of the replacements and of later changes

This reader wrote none of them. The next section reviews its own replacements. None exposed a product bug.

| Change | Verdict |
|---|---|
| `LargeMetadataUpgradeIT` went from 192 to 256 MB | Weaker. Restored: 15 of 15 runs passed, and 2 of 2 with 176 MB. |
| `RandomMappingChangeTest` got a new step | It replaced all 500 histories. Both sets now run. |
| `MixedTypePropertyTest` skipped a fuzzy query | Weaker. The query is compared again, with exactly one further match. |
| `CredentialVersionsTest` lost an assertion | The fix changed the answer, and the new one is now asserted. |
| `SearchApiIT` sends the latest scroll id | It follows leads-19, which changes documented behavior. A new test reads every hit with the first id and expects the final 409. |
| The checker excepts a removed primary (simulator-4) | Justified, but even a refused removal counted for the rest of the run. It now covers no later incarnation. |
| Runs continue after the loss of every candidate | Stricter, but the copies were compared only for ids from before the loss. Now all stored ids count. |
| The final reads restart after a move | Weaker: a failed node counted as a move. Every node that held a copy must now still be listed. |
| Expected failures | Each wraps only its main assertion. Those of known-22, known-37, leads-8 and mapping-1 accepted any error, and now none but 503. |
| Salvage tests damage two bytes; `AssignmentScenarioTest` clears the voids; `LostResponseIT`; `ScrollRetryIT` | New triggers for the same assertions. |
| The other replacements, mutation texts and seeds | As strict or stricter. `RollingUpgradeIT` excuses the pinned gets of a removed node for the whole run. |

Seeds 0 to 5,999 passed with the stricter checker, 274 of them through the loss of every candidate. No run is known to have restarted its final reads.

## Reading of b656f84b, and of each changed line since 0.2.0

This reader wrote none of them. Each check in b656f84b is right, and at least as strict as before. One gap remains: a node that
fails during the final reads, and returns between the two listings of `hasCopyMoved`, still counts as a move.

| File | Verdict |
|---|---|
| `RollingUpgradeIT` | Stricter: every pinned get was excused. The load is the same, the levels moved up by one, and the real 0.2.0 covers level 1. |
| `mutation-seeds.properties` | As strict: no entry was removed, and each seed is within the unchanged search of 10,000. |
| `Mutation` | Weaker once: `COUNT_FAILED_DISK_AS_REPORTED` moved to failed copies of known content, and left the other guard unmutated. `COUNT_UNREADABLE_COPY_AS_REPORTED` now mutates it. The scenario with a read error did not catch that, so `recentImageWaitsForACopyWhoseDiskFailed` got a second phase. |
| `ClusterChecker` | Stricter. Its new exemptions apply only to a new rule, to runs that used to end early, or to a disk that was already lost. |
| `EveryCandidateLost`, `Simulation` | Stricter: those runs continue. |
| `LivenessCheck` | Stricter: fewer waits are excused. The other retention floor applies only to runs that used to end early. |
| `MetadataChangeIT` | Stricter: the partial search must also name its failure. |
| `FieldTypeFaultIT` | Stricter: a second workload under the same faults. |
| `TestCluster` | As strict: `path.runtime` is the same directory, and the new JVM option only omits a statistics file. |
| `AbsentCopyScenarioTest` | As strict: the replacement after 120 s instead of 60 s is the fix of leads-16, and the state at 60 s is asserted. |
| `DetachedCopyScenarioTest`, `EligibleCopyScenarioTest`, `RetryScenarioTest`, `SecuredClients` | As strict: the lines moved unchanged into helpers. |

## Tests with their fixes undone

The tests that these entries name ran with the decisive lines of the fix disabled: storage-7, shard-1, shard-2, quorum-2, procedure-7, request-7,
tenant-8, flow-9, catalog-2, clients-2, known-7, known-47 and leads-3. Each failed at the request or assertion that shows its bug, except as below.
Each addition fails without that part of the fix. The additions have had no further reader, and exposed no product bug.

| Id | Gap | Addition |
|---|---|---|
| shard-1 | `copyWhoseFilesCanBeReplacedAgainIsAdmitted` passed without the fix. | It asserts that the copy is marked as failed, and that its admission clears the mark. |
| shard-1 | `drainEndsAlthoughItsFirstTargetCannotCreateTheCopy` passed if the failed target was unassigned at once. | It asserts the assignment. |
| shard-2 | `CatchUpSharesTest` passed if no host activated its share. | `HostContextTest` |
| clients-2 | pino-elasticsearch passed the case with status 503, which failed only whole requests. | A case with items of status 503, where it loses 42 of 2,500 lines. |
| request-7 | No test ran the documented script between two seqstore clusters. | `ExternalClientsIT.documentedMigrationKeepsDynamicFieldsDynamic` |

## Changes since release 0.3.0

The verdicts are model-labelled. This reader wrote none of the changes, and read each changed line of the tests and the simulator. Its own repairs have had no further reader, and exposed no product bug.

| File | Verdict |
|---|---|
| `LivenessCheck` | Weaker: its operator now accepts the last rebooted copy (209 of 8,000 seeds), which ended the comparison with the acknowledged writes. `ShardModel` now requires them in the new history whenever an intact candidate is forced. The mutation `DROP_TAIL_AT_FORCED_PROMOTION` fails that rule. |
| `ClusterChecker` | Stricter: the new rule reports an image that is promoted without a comparison, and the exemption of 14737144 lets a run's checks continue. |
| `Mutation`, `mutation-seeds.properties` | As strict: four mutations name new scenarios, their texts are unchanged, and all 132 are caught. |
| `SearchMemoryIT` | Weaker: no test of a node bounded the memory of unread responses any more. `SlowReaderIT` now requires an eviction. The refused scroll page is asserted as before. |
| `SearchUpgradeIT` | Weaker: the rolling upgrade lost the value that shows a rebuilt index. A fraction that 0.3.0 truncates replaces it. |
| `CredentialPartitionIT` | The deleted test needed feature level 1, but was the only one of a repeated deletion and of a replaced role without confirmation. Both are asserted again. |
| `MetadataLossIT` | The late data node follows known-49, but replaced the run in which it is present at the recovery. Both now run. |
| `SnapshotUpgradeIT` | Weaker: every restart accepted yellow. Now only the one with an incomplete index does. |
| `CommandLineIT` | Weaker: a misspelled policy series in a rule passed. `SnapshotPolicyIT` now reads those names from the rules. The certificate series, which only a secured node has, failed the test; `CertificateRenewalIT` evaluates its alerts. |
| `CopySalvageTest` | The assertion of known-7 accepted any loss but that of the last operation. It now names the exact loss. |
| `LinkMonitorTest`, `MembershipScenarioTest` | They follow resign-2, but lost the mean of a link with jitter, and could not tell a lagging replica from a healthy one. Both are asserted again. |
| `HistoryConflictScenarioTest` | It follows known-23 and known-1. One dropped read is restored. |
| `RestoreIT`, `SnapshotFaultIT` | As strict: they wait for all copies only where an index is incomplete, and new tests assert that it is yellow. |
| `OpenSearchDifferentialIT`, `MappingDifferentialIT` | They follow the decision on fractions, with the same data and requests. OpenSearch is no reference for a fraction in a dynamic integer field; `DynamicNumbersTest` covers that. |
| `ExternalClientsIT`, `LostResponseIT`, `MappingLevelsTest`, `VoterLinksTest` | The deleted cases needed feature level 1, or have successors with real outages in `ShipperOutageIT`. |
| `FloodStageIT` | As strict: its new `timeout` only bounds the hold of the bulk. |
| `InterruptedSearchIT`, `ReplacedHistoryIT` | Stricter: the old hits instead of 404, which other assertions still cover. |
| The other scenarios, and the former expected failures | Each follows its decision and asserts the fixed or the stated behavior. No limit, timing, workload or seed was loosened. |
| The other expected values, feature levels and signatures | They follow the fixes, or are stricter. |

The refusal to promote a last unproven copy could have masked unchanged tests of the detection of images. With the comparison of log positions removed, 6 tests of the scenarios and the controller's state failed.
Removing the refusal too added none but the 9 that fail for that alone.

Wrong guesses: the new rule first took a copy that had reported a corruption for intact (seeds 2829 and 6587), and missed a compaction before two forced promotions in a row (seed 45). Seeds 0 to 10,999 then passed.
The 8 unread bulk responses of `SlowReaderIT` cause no eviction, so only its gets and searches require one.

Two tests were changed after they failed in a full run, and another reader found both wrong as they were. The model of `FieldTypeWorkload` still truncated fractions; it now compares keys by value, so it no longer tells 7 from 7.0.
`ShipperOutageIT` created its indices before every disk state was known; only its setup changed.
