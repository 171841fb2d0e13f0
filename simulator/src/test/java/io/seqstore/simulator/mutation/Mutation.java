package io.seqstore.simulator.mutation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A deliberate protocol bug: a replacement of one piece of source code in {@code replication}, {@code storage} or {@code controller}. */
enum Mutation {
    APPLY_SUPERSEDED_DECISION("state/ControllerState", "change.baseSequence() < sequence", "false"),
    ANSWER_FROM_SUPERSEDED_PLAN("server/CommandQueue", "state.getChecksum() != plan.change().checksum()", "false"),
    KEEP_UNCOMMITTED_PLAN(
            "state/Planner", "OptionalLong.of(change.checksum())", "OptionalLong.of(change.baseChecksum())"),
    UNLOGGED_PENDING_SHARDS(
            "state/StateTable",
            "accessedKeys.add(key); return values.computeIfAbsent",
            "return values.computeIfAbsent"),
    FOLLOWER_IGNORES_RECORDS(
            "state/Planner",
            "change.changedRecords().forEach(record -> editor.loadRecord(record.key(), record.copyBytes()));",
            ""),
    NO_RESULT_CHECKSUM(
            "state/ControllerState",
            "result.getChecksum(), change.checksum()",
            "0, 0",
            "ControllerScenarioTest#controllerThatMisreadsADecisionStops"),
    NO_CHECKSUM_ON_NODES(
            "client/MetadataSubscription",
            "latest.getChecksum(), checksum",
            "0, 0",
            "ControllerScenarioTest#nodeThatMisreadsAnAssignmentStopsAndKeepsItsFiles"),
    PUBLISH_WITHOUT_FIRST_DELTA("server/MetadataPublisher", "tailMap(version)", "tailMap(version, false)"),
    READ_WITHOUT_CONFIRMING_LEADERSHIP(
            "server/ControllerCore",
            "raft.confirmLeadership(leaderTerm)",
            "CompletableFuture.completedFuture(0)",
            "ControllerScenarioTest#deposedLeaderConfirmsNoMetadata"),
    NO_HEARTBEAT_TIMEOUT("server/FailureDetector", "|| silenceMillis > absenceTimeoutMillis", ""),
    SUSPECT_FOREVER("server/FailureDetector", "observation.disconnected = false;", ""),
    COMMIT_WITHOUT_FSYNC("raft/RaftDirectory", "file.sync();", ""),
    VOTE_WITH_REPLACED_DISK("raft/VotingGate", "open = state == DirectoryState.CURRENT;", "open = true;"),
    ACKNOWLEDGE_BEFORE_FSYNC(
            "log/CopyLog",
            "pendingSyncs.add(new PendingSync(appendedPosition, term, reconciledTerm, fromSeqNo, toSeqNo, -1));",
            "durableSlots.addRange(fromSeqNo, toSeqNo);"),
    ACKNOWLEDGE_WITHOUT_REPLICAS("primary/ReplicationGroup", "peer.isRequired() && !slots.isEmpty()", "false"),
    ACKNOWLEDGE_ALIAS_WRITE_OF_EARLIER_TERM(
            "primary/VersionResolver",
            "mayHaveLostName && term < log.getTerm()",
            "false",
            "AliasScenarioTest#writeThatSurvivesAPromotionDuringAMoveIsNotAcknowledged"),
    NO_ALIAS_FENCE("primary/AliasFence", "request.getAliasEpoch() < getEpoch(index)", "false"),
    ALIAS_MOVE_WITHOUT_PRIMARIES(
            "primary/PrimaryConfirmation", "informedNodeFilter.apply(primaryNodes).containsAll(primaryNodes)", "true"),

    REFUSE_STORED_ALIAS_WRITE(
            "primary/VersionResolver",
            "if (heldSeqNo >= 0) { resolver.recoverResults(heldSeqNo);",
            "if (AliasFence.isStale(request, copy.getIndex())) { resolver.refusal = AliasFence.createRefusal(); } else if (heldSeqNo >= 0) { resolver.recoverResults(heldSeqNo);"),
    NO_FENCING("OpenCopy", "isInstalling() || message.term() < log.getTerm()", "isInstalling()"),
    NO_ROLLBACK("log/CopyLog", "heldSlots.findOverlap(firstSeqNo, toSeqNo).countMembers()", "0"),
    NO_VOIDS_AT_PROMOTION("primary/PrimaryRole", "(log.getTerm() == 1 ? 0 : copy.getLimits().window())", "0"),
    NO_WINDOW_LIMIT("primary/WritePipeline", "log.getGlobalCheckpoint() + copy.getLimits().window()", "Long.MAX_VALUE"),
    TRUNCATE_TO_CHECKPOINT_AT_PROMOTION(
            "primary/PrimaryRole", "RangeSet heldSlots = log.getHeldSlots();", "RangeSet heldSlots = new RangeSet();"),
    KEEP_LOCAL_CHECKPOINT_IN_NEW_TERM(
            "log/CopyLog", "historyId = newHistoryId; resetLocalCheckpoint();", "historyId = newHistoryId;"),
    COUNT_FSYNC_OF_OLD_TERM("log/CopyLog", "sync.term() == term", "true"),
    NO_TERM_CONFIRMATION("primary/TermConfirmation", "|| pollController(round)) && completed;", "|| true);"),
    READ_FROM_COPY_OUT_OF_SYNC(
            "primary/PrimaryRole", "reader != null && reader.isInSync() && group.isReconciled(reader)", "true"),
    READ_ABOVE_GLOBAL_CHECKPOINT("copy/ReadQueue", "read, version.seqNo(),", "read, -1,"),
    KEEP_READS_IN_NEW_TERM("OpenCopy", "context.getReads().restartReads();", ""),
    CONFLICT_WITH_UNSTABLE_VERSION("primary/WritePipeline", "&& write.lastSeqNo() <= log.getGlobalCheckpoint()", ""),
    REMOVE_BEFORE_COMMIT(
            "primary/InSyncManager",
            "members.remove(peer.identity);",
            "members.remove(peer.identity); peer.endSession(copy.getNowMillis());"),
    ADMITTED_COPY_NOT_REQUIRED(
            "primary/Peer",
            "return membership != Membership.OUT_OF_SYNC;",
            "return isInSync() || membership == Membership.ADMITTING;"),
    EXECUTE_RETRY_AGAIN("primary/VersionResolver", "log.findRequest(request.getRequestId())", "-1"),
    RETRY_OVER_DEPENDENT_WRITE(
            "primary/VersionResolver", "retryGuard.mayDependOnRolledBackAttempt(attempt, id, current)", "false"),
    EXECUTE_OVERTAKEN_ATTEMPT(
            "primary/RetryGuard",
            "attempt.number() < latestAttemptNumbers.getOrDefault(requestId, assumedNumber)",
            "false"),
    NO_GAP_REPAIR("primary/PeerSession", "lostSlots.forEachRange(stream::resendRange);", ""),
    NO_RETENTION_FOR_ABSENT_COPY("primary/ReplicationGroup", "|| isWithinRetention(peer)", ""),
    REPLAY_COMPACTED_HISTORY("primary/PeerSession", "report.globalCheckpoint() < unreplayableSeqNo", "false"),

    UNASSIGN_ABSENT_COPY_EARLY(
            "state/CopyPlanner",
            "&& !isAwaited(shard, copy, settings, pending, nowMillis)",
            "",
            "AbsentCopyScenarioTest#absentCopiesKeepTheirAssignmentsAndTheExtraCopyIsDropped"),
    KEEP_EXTRA_COPY(
            "state/CopyPlanner",
            ".thenComparingLong(copy -> copy.extra() ? copy.copyId() : 0)",
            "",
            "AbsentCopyScenarioTest#absentCopiesKeepTheirAssignmentsAndTheExtraCopyIsDropped"),
    RETENTION_BY_WALL_CLOCK(
            "primary/ReplicationGroup",
            "copy.getAbsenceTimer().getAbsenceMillis(assigned)",
            "copy.getHost().getPorts().clock().getWallClockMillis() - assigned.outOfSyncSinceMillis()",
            "AbsentCopyScenarioTest#clockJumpOfThePrimaryDoesNotEndTheRetentionWindow"),
    DELETE_UNASSIGNED_FILES_AT_ONCE(
            "LocalShard",
            "storage.detachCopy(shardId);",
            "storage.deleteCopy(shardId);",
            "DetachedCopyScenarioTest#unassignedFilesAreKeptForTheRetentionWindow"),
    DELETE_REPLACED_HISTORY_AT_ONCE(
            "../storage/CopyWriter",
            "old.historyId() != historyId && old.maxSeqNo() >= 0",
            "false",
            "DetachedCopyScenarioTest#newHistoryKeepsTheFilesThatItReplaces"),
    DELETE_FILES_OF_UNAVAILABLE_SHARD(
            "CopyFilePolicy",
            "!metadata.hasStartedPrimary(shard) || startedCount < settings.getMinInSyncCopies()",
            "false",
            "DetachedCopyScenarioTest#filesOfAShardWithTooFewCopiesOutliveTheRetentionWindow"),
    DELETE_FILES_OF_YELLOW_SHARD_FOR_SPACE(
            "CopyFilePolicy",
            "(needsSpace && green)",
            "needsSpace",
            "DetachedCopyScenarioTest#diskThatNeedsSpaceDeletesFilesOnlyOfAGreenShard"),
    DELETE_FILES_WITHOUT_BARRIER(
            "DetachedCopyCleaner",
            "requestBarrier(copy, shard);",
            "deleteCopy(copy);",
            "DetachedCopyScenarioTest#diskThatFilledDuringAnOutageKeepsTheLastFiles"),
    DELETE_UNASSIGNED_FILES_FOR_SPACE_AT_ONCE(
            "LocalShard",
            "(fileOperationFailed || host.getMetadata().findShard(shardId) == null)",
            "true",
            "DetachedCopyScenarioTest#fullDiskKeepsUnassignedFilesIfTheOtherCopiesHaveJustFailed"),
    TREAT_ABSENT_INDEX_AS_DELETED(
            "CopyFilePolicy",
            "DeletedIndices.containsIndex(metadata, shardId.indexId())",
            "true",
            "DetachedCopyScenarioTest#indexThatIsMerelyAbsentFromTheMetadataKeepsItsFiles"),
    RECREATE_SHARD_THAT_HAD_DATA(
            "CopyFilePolicy",
            "return knownHistoryId == 0;",
            "return true;",
            "DetachedCopyScenarioTest#metadataOfANewShardDoesNotEmptyAShardThatHadData"),
    EMPTY_PRIMARY_WITHOUT_NEW_HISTORY(
            "CopyFilePolicy",
            "&& shard.historyId() > Math.max(1, knownHistoryId)",
            "",
            "DetachedCopyScenarioTest#nodeWithoutFilesDoesNotBecomeThePrimaryOfAnExistingHistory"),
    ADMIT_COPY_AT_FLOOD_STAGE(
            "primary/ReplicationGroup",
            "&& !copy.getHost().isAtFloodStage(peer.identity.nodeName())",
            "",
            "FloodStageScenarioTest#replicaLeavesAndReturnsWithSpace"),

    PROMOTE_RECREATED_FILES(
            "OpenCopy",
            "member == null || creationIncarnation <= member.incarnation()",
            "true",
            "RestartScenarioTest#filesRecreatedDuringAnAdmissionAreNotPromoted"),

    ADMIT_BEFORE_CATCH_UP("primary/InSyncManager", "&& peer.hasReached(peer.admissionSeqNo)", ""),
    READ_BEFORE_RECONCILIATION("primary/PrimaryRole", "&& group.isReconciled(reader)", ""),
    ACKNOWLEDGE_DUPLICATE_BEFORE_FSYNC("log/CopyLog", "if (hasPendingSync())", "if (false)"),
    FORGET_EARLIER_ACKNOWLEDGMENTS(
            "primary/WritePipeline",
            "highestAcknowledgedSeqNo = heldSlots.isEmpty() ?",
            "highestAcknowledgedSeqNo = true ?"),
    NO_PREDECESSOR_REPAIR("log/PredecessorRepair", "return changed ?", "return false ?"),
    ACCEPT_MESSAGE_OF_OTHER_INCARNATION(
            "LocalShard", "message.replicaIncarnation() != host.getConfig().incarnation()", "false"),
    ACCEPT_ANSWER_OF_OTHER_SESSION("primary/PrimaryRole", "&& peer.session.getId() == sessionId", ""),
    JOIN_SESSION_OF_OTHER_COPY(
            "replica/ReplicaRole",
            "&& request.copyId() == copy.getCopyId()",
            "",
            "AssignmentScenarioTest#lateAcknowledgmentOfAReplacedCopyDoesNotAdmitItsSuccessor"),
    NO_RETENTION_FOR_RETIRING_COPY(
            "primary/ReplicationGroup",
            "&& copy.getAbsenceTimer()",
            "&& !assigned.retiring() && copy.getAbsenceTimer()",
            "AssignmentScenarioTest#copyReplaysAfterItsRetirementIsCancelled"),
    KEEP_SESSION_AFTER_FILE_COPY(
            "primary/PeerSession",
            "close(); id = idAllocator.getAsLong();",
            "close();",
            "RetentionScenarioTest#replayAfterAFileCopyUsesANewSession"),
    SEND_COMPACTED_RANGE("primary/HistoryStream", "fromSeqNo <= store.getUnreplayableSeqNo()", "false"),
    DISCARD_REQUIRED_COPY("LocalShard", "&& newSession &&", "&&"),
    FORGET_EVICTED_RETRY(
            "primary/RetryGuard",
            "? evictedAttemptNumber : 0",
            "? 0 : 0",
            "RetryScenarioTest#delayedAttemptIsRejectedAfterTheRecordOfItsRetryIsEvicted"),
    EXECUTE_EXPIRED_REQUEST(
            "primary/VersionResolver",
            "<= log.getForgottenRequestMillis(attempt.firstUncertainTerm())",
            "< 0",
            "RetryScenarioTest#retryDoesNotExecuteAgainAfterItsRequestIdHasExpired"),
    IGNORE_STORED_REQUEST_EXPIRY(
            "log/CopyLog",
            "firstTerm > loadedTerm",
            "true",
            "RetryScenarioTest#retryDoesNotExecuteAgainIfItsRequestIdExpiredBeforeARestart"),
    RECOVER_OUTCOME_FROM_PREDECESSOR(
            "primary/VersionResolver",
            "if (item.action() == WriteAction.CREATE)",
            "if (false)",
            "RetryScenarioTest#retriedCreateKeepsItsOutcomeAfterTheDeleteBeforeItIsRolledBack"),
    EXPIRE_TOMBSTONES_AT_ONCE("TombstoneExpiry", "copy.getGcDeletesMillis()", "0"),
    ANSWER_ITEM_AFTER_LATER_ITEM("primary/VersionResolver", "if (successor != null)", "if (false)"),
    APPLY_OUTDATED_RETENTION_FLOOR(
            "replica/ReplicaRole",
            "if (globalCheckpoint > announcedGlobalCheckpoint)",
            "log.setRetentionFloor(retentionFloor); if (globalCheckpoint > announcedGlobalCheckpoint)",
            "RetentionScenarioTest#delayedMessageDoesNotLowerTheRetentionFloor"),
    REPORT_OBSOLETE_FILES(
            "LocalShard",
            "(isAbsent() || state instanceof Obsolete)",
            "isAbsent()",
            "AssignmentScenarioTest#forcedPromotionSucceedsOnANodeThatIsDeletingItsCopy"),
    STAMP_AFTER_TIMEOUT(
            "primary/WritePipeline",
            "&& abandonedSeqNo <= log.getGlobalCheckpoint()",
            "",
            "RetryScenarioTest#primaryStampsNothingMoreWhileATimedOutWriteIsUnstable"),
    ADMIT_BEFORE_CHECKPOINT_IS_PERSISTED(
            "primary/PeerSession",
            "&& peer.retainedSeqNo >= compactableSeqNo",
            "",
            "RetentionScenarioTest#copyIsAdmittedOnlyAfterItsCheckpointIsPersisted"),
    COUNT_EARLIER_BARRIER_ANSWER("copy/ReadQueue", "&& barriersInFlight.getFirst().id() <= passedBarrierId", ""),
    COUNT_VOIDS_BEFORE_THE_RECONCILED_RECORD(
            "primary/PeerSession",
            "return reconciled ?",
            "return true ?",
            "MergeScenarioTest#primaryWaitsForTheRecordOfAReconciliationBesidesItsVoids"),
    OVERLAP_FILE_COPIES(
            "replica/ReplicaRole",
            "copy.getExecutor().hasRunningTasks()",
            "false",
            "RetentionScenarioTest#fileCopyDoesNotStartWhileATaskOfTheSupersededOneIsPending"),
    FREEZE_CHECKPOINT_BELOW_ACKNOWLEDGED_WRITE(
            "primary/HistorySummarizer",
            "&& writes.getHighestAcknowledgedSeqNo() <= log.getGlobalCheckpoint()",
            "",
            "EligibleCopyScenarioTest#restartedLastCopyReturnsAnAcknowledgedVersionAboveTheCheckpoint"),
    STABILIZE_UNRECORDED_VOIDS(
            "primary/PrimaryRole",
            "&& !summarizer.hasUnrecordedVoids()",
            "",
            "HistoryConflictScenarioTest#rollbackIsNotStableUntilTheControllersHaveRecordedIt"),
    KEEP_VOIDS_OF_ABORTED_TERM(
            "primary/HistorySummarizer",
            "|| contradictsRecord",
            "",
            "HistoryConflictScenarioTest#voidsThatAnAbortedTermRecordedDropNoAcknowledgedWrite"),
    DROP_TAIL_AT_FORCED_PROMOTION(
            "primary/PrimaryRole",
            "summary.voidedSlots()",
            "RangeSet.of(log.getGlobalCheckpoint() + 1, log.getMaxSeqNo())"),
    KEEP_ORIGINAL_WITH_RETRY(
            "primary/PrimaryRole",
            "log.findRetriedSlots().forEachRange(heldSlots::removeRange);",
            "",
            "AssignmentScenarioTest#forcedPromotionKeepsOnlyTheRetryOfARolledBackWrite"),
    NO_HISTORY_COMPARISON(
            "primary/PeerSession",
            "report.historyDigest() != log.computeHistoryDigest(report.globalCheckpoint())",
            "false",
            "HistoryConflictScenarioTest#shardStopsAnsweringIfBothHistoriesFilledTheSameSlotsAfterAFailover"),
    KEEP_OPERATION_ABOVE_PROMOTION(
            "primary/PeerSession",
            "report.heldTermRanges().hasEarlierTermAbove(log.getTerm(), promotionSeqNo)",
            "false",
            "HistoryConflictScenarioTest#shardStopsAnsweringWhenACopyHoldsAnUnstableOperationInASlotThatWouldBeReused"),
    KEEP_OPERATION_OF_OTHER_TERM(
            "primary/PeerSession",
            "report.heldTermRanges().contradicts(log.computeTermRanges())",
            "false",
            "HistoryConflictScenarioTest#shardStopsAnsweringWhenACopyHoldsAnUnstableOperationInAReusedSlot"),
    KEEP_CORRUPT_FORCED_PRIMARY(
            "state/ShardController",
            "conditions.empty() && inspected",
            "false",
            "AssignmentScenarioTest#forcedPromotionRebuildsACorruptCopyWithoutARestart"),
    DISCARD_COPY_AT_EVERY_FORCED_PROMOTION(
            "state/ShardController",
            "conditions.empty() && inspected",
            "inspected",
            "ForcedPromotionScenarioTest#copyThatIsFoundCorruptAfterTheCheckLeavesTheShardWithoutAPrimary"),
    FORCE_RESTARTED_COPY(
            "state/ShardController",
            "node.incarnation() == conditions.incarnation()",
            "true",
            "ForcedPromotionScenarioTest#commandIsRefusedIfTheNodeHasRestartedSinceTheCheck"),
    FORCE_LESS_ADVANCED_COPY(
            "allocation/PromotionInspector",
            "!missingSlots.isEmpty()",
            "false",
            "ForcedPromotionScenarioTest#staleCopyDoesNotOverwriteARunningOneThatHoldsMore"),
    TRUST_SURVIVING_IN_SYNC_SET(
            "state/CopyPlanner",
            "metadataLost || !promotable",
            "!promotable",
            "ForcedPromotionScenarioTest#survivingInSyncSetProvesNothingAfterALossOfMetadata"),
    KEEP_CORRUPT_NEW_COPY(
            "state/ShardController",
            "report.term() == 0",
            "false",
            "AssignmentScenarioTest#corruptOnlyCopyOfANewShardIsReplacedWithoutARestart"),
    PROVE_DISK_WITHOUT_EVIDENCE(
            "state/NodeRegistry",
            "positionFinal ? node.oldestProvenIncarnation()",
            "true ? node.oldestProvenIncarnation()"),
    IGNORE_FINAL_POSITION(
            "state/NodeRegistry",
            "command.logPosition(), true",
            "command.logPosition(), false",
            "EvidenceScenarioTest#shutdownPositionLetsARebootedCopyBePromotedAlone"),
    PROVE_DISK_BELOW_FINAL_POSITION(
            "state/NodeRegistry",
            "command.logPosition(), true",
            "0, true",
            "EvidenceScenarioTest#recordInMemoryRevealsARecentImage"),
    PROVE_DISK_BY_LATER_EVIDENCE(
            "state/NodeRegistry",
            "? node.oldestProvenIncarnation()",
            "? oldestTrustedIncarnation",
            "EvidenceScenarioTest#evidenceOfALaterRunDoesNotProveTheDiskThatItStartedWith"),
    PROVE_DISK_BY_EARLIER_EVIDENCE(
            "state/NodeRegistry",
            "node != null && node.incarnation() == incarnation",
            "node != null && (positionFinal || node.incarnation() == incarnation)",
            "EvidenceScenarioTest#delayedFinalPositionOfAnEarlierRunIsNoEvidence"),
    PROMOTE_LAST_UNPROVEN_COPY("state/PrimarySelector", "reports.size() + failedReports.size() > 1", "true"),
    REMOVE_LAST_OTHER_CANDIDATE(
            "state/ShardController",
            "otherCopies.size() == 1",
            "false",
            "EvidenceScenarioTest#imageIsNotPromotedWhenTheOtherNodesAreDeclaredLost"),
    IGNORE_SILENT_CONTROLLER(
            "client/PositionQuery",
            "failure == null",
            "true",
            "SoleCandidateScenarioTest#rebootedCopyIsPromotedOnceEveryControllerHasAnswered"),
    FORGET_PREVIOUS_POSITION(
            "server/FailureDetector",
            "observation.previousLogPosition = previous.highestLogPosition;",
            "",
            "SoleCandidateScenarioTest#imageBehindAPositionThatOnlyASilentControllerReceivedNeedsAnOperator"),
    CONFIRM_START_BY_RESTART(
            "state/DiskConfirmationPlanner",
            "inherited.pending() ?",
            "false ?",
            "SoleCandidateScenarioTest#restartDoesNotConfirmAnEarlierStart"),
    PROMOTE_AFTER_TIMEOUT(
            "state/PrimarySelector",
            "< trustedCopies.size()",
            "< trustedCopies.size() && !pending.hasWaited(5_000, nowMillis)",
            "EvidenceScenarioTest#twoImagesWaitForTheThirdCandidateAlsoIfItIsUnreadable"),
    PROMOTE_AFTER_METADATA_LOSS_WITHOUT_ALL_COPIES(
            "state/PrimarySelector",
            "|| countConclusiveReports(shard.assignedCopies(), pending) < shard.assignedCopies().size()",
            "",
            "EvidenceScenarioTest#runningCopiesWaitForEveryAssignedCopyAfterALossOfMetadata"),
    WAIT_ONLY_FOR_IN_SYNC_COPIES(
            "state/PrimarySelector",
            "metadata.isDiskTrusted(shard, copy)",
            "metadata.isDiskTrusted(shard, copy) && shard.findInSyncCopy(copy.nodeName()) != null",
            "EvidenceScenarioTest#twoImagesWaitForAnEligibleCopy"),
    COUNT_FAILED_DISK_AS_REPORTED(
            "state/PrimarySelector",
            "report.content().covers(failed.content())",
            "true",
            "EvidenceScenarioTest#recentImageWaitsForACopyWhoseDiskFailed"),
    COUNT_UNREADABLE_COPY_AS_REPORTED(
            "state/PrimarySelector",
            "report.condition() != CopyReport.Condition.FAILED",
            "!report.isFailedWithKnownContent()",
            "EvidenceScenarioTest#twoImagesWaitForTheThirdCandidateAlsoIfItIsUnreadable"),
    PROMOTE_WITHOUT_MERGE(
            "state/PrimarySelector",
            "report.content().covers(other.content())",
            "true",
            "MergeScenarioTest#imageWithTheHighestSlotFetchesTheAcknowledgedWriteThatItLacks"),
    REPORT_BEFORE_FSYNC(
            "CopyReporter",
            "!log.hasPendingSync() &&",
            "",
            "MergeScenarioTest#successorIsPromotedOnlyOnceTheFetchedOperationsAreDurable"),
    FORGET_RECONCILED_TERM(
            "log/CopyLog",
            "store.appendState(term, reconciledTerm,",
            "store.appendState(term, 0,",
            "MergeScenarioTest#imageDoesNotReviveAnOperationThatALaterTermVoided"),
    MERGE_EARLIER_RECONCILIATION(
            "replica/MergeRole",
            "&& response.reconciledTerm() == log.getContent().reconciledTerm()",
            "",
            "MergeScenarioTest#successorIgnoresOperationsFromAnEarlierReconciliation"),
    MERGE_WITHOUT_HIGHEST_SLOT(
            "replica/MergeRole",
            "response.maxSeqNo() > log.getMaxSeqNo()",
            "false",
            "MergeScenarioTest#promotionVoidsFromTheHighestSlotThatAnyCopyReported"),
    STABILIZE_DURING_RECONCILIATION(
            "primary/PrimaryRole",
            "stage == Stage.ACTIVE && !copy.hasEligibleCopies()",
            "!copy.hasEligibleCopies()",
            "MergeScenarioTest#noVoidIsStableBeforeEveryCopyHasRecordedTheReconciliation"),
    RECONCILE_WITHOUT_RECORD(
            "primary/PeerSession",
            "reconciled |= acknowledgment.reconciled();",
            "reconciled = true;",
            "MergeScenarioTest#primaryWaitsForTheRecordOfAReconciliationBesidesItsVoids"),
    ANSWER_DESPITE_CONFLICT(
            "OpenCopy",
            "conflictNode != null",
            "false",
            "HistoryConflictScenarioTest#shardStopsAnsweringWhenACopyHasStableOperationsThatThePrimaryVoided"),
    FOLLOW_SUCCESSOR_DESPITE_CONFLICT(
            "OpenCopy",
            "role instanceof ConflictRole &&",
            "false &&",
            "HistoryConflictScenarioTest#conflictStopsASuccessorThatCannotReachTheConflictingCopy"),
    PROMOTE_BELOW_REPORTED_CHECKPOINT(
            "state/PrimarySelector",
            "report.content().globalCheckpoint() > maxSeqNo",
            "false",
            "HistoryConflictScenarioTest#imageIsNotPromotedIfARunningCopyHasAHigherCheckpoint"),
    PROMOTE_DESPITE_CONFLICT(
            "state/PrimarySelector",
            "shard.conflictNode() != null",
            "false",
            "HistoryConflictScenarioTest#shardStopsAnsweringWhenACopyHasStableOperationsThatThePrimaryVoided"),
    IGNORE_STABLE_VOIDS_BEYOND_PRIMARY(
            "primary/PeerSession",
            "report.globalCheckpoint() > log.getMaxSeqNo() ||",
            "",
            "HistoryConflictScenarioTest#shardStopsAnsweringWhenACopyHasStableVoidsBeyondThePrimary"),
    NO_ELIGIBLE_COPIES(
            "primary/InSyncManager",
            "eligibleCopies.add(peer.identity);",
            "",
            "EligibleCopyScenarioTest#secondToLastCopyTakesOverFromAnErasedLastOne"),
    RESIGN_WITHOUT_ELIGIBILITY(
            "primary/InSyncManager",
            "eligibleCopies.add(ownCopy);",
            "",
            "EligibleCopyScenarioTest#primaryThatResignsToASilentReplicaTakesOverAgain"),
    COUNT_DEAD_COPY_AS_WRITABLE(
            "primary/InSyncManager",
            "&& canAcknowledge(peer)",
            "",
            "EligibleCopyScenarioTest#removedCopyIsEligibleIfTheRemainingReplicaIsDeadToo"),
    WRITE_WITH_ELIGIBLE_COPIES(
            "copy/CopyContext",
            "shard.permitsWrites(getMinInSyncCopies())",
            "shard.inSyncCopies().size() >= getMinInSyncCopies()",
            "EligibleCopyScenarioTest#primaryAcknowledgesNothingUntilItHasGivenUpItsEligibleCopies"),
    STABILIZE_WITH_ELIGIBLE_COPIES(
            "primary/PrimaryRole",
            "&& !copy.hasEligibleCopies()",
            "",
            "EligibleCopyScenarioTest#checkpointDoesNotPassWhatAnEligibleCopyLacks"),
    STABILIZE_BEFORE_RELEASE_IS_COMMITTED(
            "primary/PrimaryRole",
            "inSyncManager.releaseEligibleCopies();",
            "inSyncManager.releaseEligibleCopies(); log.advanceGlobalCheckpoint(group.computeGlobalCheckpoint());",
            "EligibleCopyScenarioTest#checkpointAdvancesOnlyOnceTheEndOfEligibilityIsCommitted"),
    SKIP_ACKNOWLEDGED_VERSION(
            "copy/ReadQueue",
            "&& acknowledgedSeqNo <= log.getGlobalCheckpoint()",
            "",
            "EligibleCopyScenarioTest#getReturnsAnAcknowledgedVersionAboveTheCheckpoint"),
    KEEP_ELIGIBLE_COPIES_DESPITE_READ(
            "primary/InSyncManager",
            "return releasingEligibleCopies ||",
            "return",
            "EligibleCopyScenarioTest#lastCopyGivesUpTheEligibleOneForAReadThatNeedsAHigherCheckpoint"),
    READ_WITHOUT_FENCING_ELIGIBLE_COPIES(
            "primary/TermConfirmation",
            "!copy.hasEligibleCopies() ||",
            "true ||",
            "EligibleCopyScenarioTest#cutOffPrimaryAnswersNoReadAfterAnEligibleCopyHasSucceededIt"),
    DISCARD_ELIGIBLE_COPY(
            "primary/PeerSession",
            "peer.isRequired(), peer.isCandidate(copy.getShard()),",
            "peer.isRequired(), peer.isRequired(),",
            "EligibleCopyScenarioTest#corruptEligibleCopyKeepsItsFilesUntilItIsNoCandidate"),
    COPY_FILES_TO_ELIGIBLE_COPY(
            "primary/PeerSession",
            "if (peer.isCandidate(copy.getShard()))",
            "if (peer.isRequired())",
            "EligibleCopyScenarioTest#eligibleCopyTakesAFileCopyOnlyOnceItIsNoCandidate"),
    TRUST_OLD_DISK("state/NodeRegistry", "&& command.logPosition() >= previous.logPosition", ""),
    TRUST_ABANDONED_DISK(
            "state/NodeRegistry",
            "&& command.diskIncarnation() >= minDiskIncarnation",
            "",
            "RestartScenarioTest#longerImageOfAnAbandonedLogIsNotPromoted"),
    TRUST_IMAGE_OF_EARLIER_INCARNATION(
            "state/NodeRegistry",
            "node.oldestTrustedIncarnation(), previous.activeIncarnation)",
            "node.oldestTrustedIncarnation(), 0)",
            "RestartScenarioTest#imageWithRecordsThatTheDiskLostIsNotPromoted"),
    ACCEPT_CONNECTION_FOR_ANOTHER_NODE(
            "../transport/Handshake",
            "!sender.name().equals(peer.receiverName)",
            "false",
            "ControllerScenarioTest#controllerOnAnotherControllersAddressDoesNotAnswerForIt"),
    ADOPT_UNVERIFIED_SEALED_BATCH(
            "../storage/CopySealer",
            "BatchSealer.hasSameOperations(sealed, inputs)",
            "true",
            "SealingScenarioTest#replicasStoreOnlyTheirOwnOperations"),
    DROP_REST_OF_SEALED_INPUT(
            "../storage/CopyWriter",
            "replacements.addAll(copyRemainder(files.withSegments(inputs), lastSeqNo + 1, outputDirectory));",
            "",
            "SealingScenarioTest#powerLossAtEveryFileOperationLosesNothing"),
    DELETE_SEALED_INPUT_BEFORE_MANIFEST(
            "../storage/CopyWriter",
            "replacedFiles.addAll(inputs);",
            "guard.getReclaimer().retireFiles(inputs, true);",
            "SealingScenarioTest#powerLossAtEveryFileOperationLosesNothing"),
    PUBLISH_UNSYNCED_SEALED_BATCH(
            "../storage/CopySealer",
            "appender.sealSegment();",
            "",
            "SealingScenarioTest#powerLossAtEveryFileOperationLosesNothing"),
    IDLE_SHARD_NOT_REVOKED("log/CopyLog", "batchListener.run();", ""),
    IDLE_WITH_UNSTABLE_OPERATIONS("idle/IdleShardLog", "|| !status.heldSlots().isEmpty()", ""),
    IDLE_COPY_OUT_OF_SYNC("idle/IdleShardLog", "!isPrimary ||", ""),
    IDLE_CANDIDATE_AFTER_REVOCATION("idle/IdleShardLog", "candidate.equals(candidates.get(candidate.shardId))", "true"),
    IDLE_CURSOR_BELOW_COMPACTION("idle/IdleShardLog", "|| cursor.position() < compactedPosition", ""),
    IDLE_LOG_OF_EARLIER_PROCESS("idle/IdleShardTable", "log.cursor.logId() != answer.end().logId()", "false"),
    IDLE_ANSWERS_OUT_OF_ORDER("idle/IdleShardTable", "log.cursor.position() >= answer.end().position()", "false"),
    IDLE_WITHOUT_ANSWER("idle/IdleShardTable", "&& answeredLogs.containsKey(declaration.source)", ""),
    IDLE_WITHOUT_CONFIRMATION("idle/IdleShardTable", "metadata.getVersion() >= confirmedVersion", "true"),
    IDLE_AFTER_FAILOVER("idle/IdleShardTable", "entry.discardObsoleteDeclaration();", ""),
    IDLE_DEPOSED_PRIMARY("idle/IdleShardTable", "previous == null ? entry.inSyncVersion :", "previous == null ? 0 :"),
    NO_COMPARE_AND_SET("state/ShardController", "|| shard.inSyncVersion() != request.inSyncVersion()", ""),
    ADMIT_UNASSIGNED_COPY("state/CopyPlanner", "shard.withInSyncCopies(shard.inSyncCopies())", "shard");

    private final String className;
    private final String original;
    private final String replacement;

    /** The scripted test that catches a mutation whose effect random seeds reach too rarely, or null. */
    final String scenario;

    Mutation(String className, String original, String replacement) {
        this(className, original, replacement, null);
    }

    Mutation(String className, String original, String replacement, String scenario) {
        this.scenario = scenario;
        this.className = className;
        this.original = original;
        this.replacement = replacement;
    }

    /** Writes the mutated source file. The original text must occur exactly once, with any white space. */
    Path writeMutatedSource(Path outputDirectory) throws IOException {
        String module = className.matches("(state|server|client|raft|allocation)/.*")
                ? "controller"
                : className.startsWith("../") ? className.split("/")[1] : "replication";
        Path sourceFile = Path.of("..", module, "src/main/java/io/seqstore", module, className + ".java");
        String regex = original.replace(" ", "")
                .chars()
                .mapToObj(character -> Pattern.quote(Character.toString(character)))
                .collect(Collectors.joining("\\s*"));
        String[] parts = Files.readString(sourceFile).split(regex, -1);
        assertThat(parts.length - 1)
                .as("occurrences of '%s' in %s", original, sourceFile)
                .isOne();
        return Files.writeString(outputDirectory.resolve(sourceFile.getFileName()), String.join(replacement, parts));
    }
}
