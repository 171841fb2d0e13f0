package io.seqstore.tests.checker;

import static io.seqstore.tests.history.Version.TOMBSTONE;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.checker.Violations.Rule;
import io.seqstore.tests.history.Action;
import io.seqstore.tests.history.Event;
import io.seqstore.tests.history.Outcome;
import io.seqstore.tests.history.RecordedHistory;
import io.seqstore.tests.history.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test adds one anomaly, or one legal oddity, to a small correct history. Times are in milliseconds. */
class HistoryCheckerTest {
    private static final String LOGS = "logs";
    private static final String REGISTERS = "registers";
    private static final String KEY = "key-0";
    private static final Version FIRST = createVersion(0, 10);
    private static final Version SECOND = createVersion(1, 11);
    private static final Version THIRD = createVersion(2, 12);
    private static final Version LOG = new Version("log-100", 0, 1, 1, 100, 100);
    private static final Version NEXT_LOG = new Version("log-101", 1, 1, 1, 101, 101);

    private final List<Event> events = new ArrayList<>(List.of(new Event.Header(LOGS, REGISTERS, 1, 2, 1, 0)));
    private final List<Version> storedLogs = new ArrayList<>(List.of(LOG));
    private final List<Version> storedRegisters = new ArrayList<>(List.of(FIRST, SECOND));
    private long oldestRegisterSeqNo;

    @BeforeEach
    void addCorrectRequests() {
        addWrite(0, 10, Action.CREATE, Outcome.CREATED, FIRST);
        addWrite(20, 30, Action.INDEX, Outcome.UPDATED, SECOND);
        addGet(40, 50, SECOND);
        events.add(new Event.Bulk(createCall(0, 10), 100, List.of(Outcome.CREATED), List.of(LOG)));
    }

    @Test
    void acceptsReadsConcurrentWithAWrite() {
        addGet(21, 29, SECOND);
        addGet(22, 28, FIRST);
        addGet(1, 2, null);
        assertViolations();
    }

    @Test
    void acceptsUnknownWritesThatTakeEffectLateOrNever() {
        addWrite(60, 70, Action.INDEX, Outcome.UNKNOWN, THIRD);
        addWrite(60, 70, Action.INDEX, Outcome.UNKNOWN, createVersion(3, 13));
        addGet(80, 90, SECOND);
        addGet(100, 110, THIRD);
        storedRegisters.add(THIRD);
        assertViolations();
    }

    @Test
    void acceptsAReadOfAnUnknownDeleteThatCompactionRemoved() {
        addWrite(60, 70, Action.DELETE, Outcome.UNKNOWN, createVersion(2, TOMBSTONE));
        addGet(80, 90, null);
        addWrite(100, 110, Action.CREATE, Outcome.CREATED, createVersion(3, 13));
        compactRegistersTo(createVersion(3, 13));
        assertViolations();
    }

    @Test
    void acceptsSearchesThatLagWithinTheRefreshInterval() {
        events.add(new Event.RegisterSearch(createCall(1_020, 1_100), List.of(FIRST)));
        events.add(new Event.LogSearch(createCall(900, 1_100), 0, 200, Map.of()));
        assertViolations();
    }

    @Test
    void detectsALostLogDocument() {
        storedLogs.clear();
        assertViolations(Rule.LOST_WRITE);
    }

    @Test
    void detectsAConflictWithADocumentThatWasRolledBack() {
        events.add(new Event.Bulk(createCall(20, 30), 101, List.of(Outcome.UNKNOWN), List.of()));
        events.add(new Event.Bulk(createCall(40, 50), 101, List.of(Outcome.CONFLICT), List.of()));
        assertViolations(Rule.LOST_WRITE);
    }

    @Test
    void reportsADifferenceFromAModel() {
        events.add(new Event.ModelCheck(createCall(0, 10), "searches", "total: expected=1, actual=2"));
        assertViolations(Rule.MODEL_MISMATCH);
    }

    @Test
    void detectsALostOverwrite() {
        addWrite(60, 70, Action.INDEX, Outcome.UPDATED, THIRD);
        assertViolations(Rule.LOST_WRITE);
    }

    @Test
    void detectsARolledBackVersionInCompactedHistory() {
        Version replacement = new Version(KEY, 9, 2, SECOND.versionNumber(), 12, 12);
        addWrite(60, 70, Action.INDEX, Outcome.UPDATED, replacement);
        compactRegistersTo(replacement);
        assertViolations(Rule.ROLLED_BACK_READ);
    }

    @Test
    void detectsTwoOperationsWithOneSequenceNumber() {
        Version other = new Version("log-101", LOG.seqNo(), 2, 1, 101, 101);
        events.add(new Event.Bulk(createCall(20, 30), 101, List.of(Outcome.CREATED), List.of(other)));
        storedLogs.add(other);
        assertThat(findViolations().getViolatedRules()).contains(Rule.REUSED_SEQUENCE_NUMBER);
    }

    @Test
    void detectsACopyWithAMissingOperation() {
        events.add(new Event.FinalCopy(new Event.FeedPage(REGISTERS, 0, "node-2", 1, 2, 1, List.of()), 1, 1));
        assertViolations(Rule.DIVERGENT_COPIES);
    }

    @Test
    void detectsAChangeBelowAReportedGlobalCheckpoint() {
        events.add(new Event.FeedPage(LOGS, 0, "node-2", 0, 1, 0, List.of()));
        assertViolations(Rule.CHANGED_HISTORY);
    }

    @Test
    void detectsAGlobalCheckpointThatMovedBack() {
        events.add(new Event.FeedPage(LOGS, 0, "node-2", 0, 1, 5, List.of(LOG)));
        assertViolations(Rule.CHANGED_HISTORY);
    }

    @Test
    void detectsAFrozenCheckpoint() {
        events.add(new Event.FinalCopy(new Event.FeedPage(LOGS, 0, "node-2", 0, 1, 0, List.of(LOG)), 7, 0));
        assertViolations(Rule.FROZEN_CHECKPOINT);
    }

    @Test
    void acceptsRepeatedSamplesOfAFileCopyToANewCopy() {
        addAssignment("node-1", "node-3", "node-4");
        addAssignment("node-1", "node-2", "node-3");
        addFileCopy("new copy");
        addFileCopy("new copy");
        assertViolations();
    }

    @Test
    void detectsAFileCopyToAReturningCopyThatIsMovedAwayLater() {
        addAssignment("node-1", "node-2", "node-3");
        addAssignment("node-1", "node-3");
        addFileCopy("restart");
        addAssignment("node-1", "node-3", "node-4");
        assertViolations(Rule.UNEXPECTED_FILE_COPY);
    }

    @Test
    void detectsASecondFileCopyToARelocatedCopy() {
        addAssignment("node-1", "node-3", "node-4");
        addAssignment("node-1", "node-2", "node-3");
        addFileCopy("new copy");
        addFileCopy("restart");
        assertViolations(Rule.UNEXPECTED_FILE_COPY);
    }

    @Test
    void detectsAGetOfAnOverwrittenVersion() {
        addGet(31, 32, FIRST);
        assertViolations(Rule.STALE_GET);
    }

    @Test
    void detectsAGetOlderThanAnEarlierGet() {
        addGet(21, 22, SECOND);
        addGet(23, 24, FIRST);
        assertViolations(Rule.STALE_GET);
    }

    @Test
    void detectsNotFoundForAnExistingRegister() {
        addGet(60, 70, null);
        assertViolations(Rule.STALE_GET);
    }

    @Test
    void detectsNotFoundForAnAcknowledgedLogDocument() {
        events.add(new Event.LogGet(createCall(60, 70), LOG, null));
        assertViolations(Rule.STALE_GET);
    }

    @Test
    void detectsNotFoundBeforeTheDeleteBegan() {
        addGet(60, 70, null);
        addWrite(80, 90, Action.DELETE, Outcome.DELETED, createVersion(2, TOMBSTONE));
        storedRegisters.add(createVersion(2, TOMBSTONE));
        assertViolations(Rule.NOT_LINEARIZABLE);
    }

    @Test
    void detectsWritesOrderedAgainstRealTime() {
        addWrite(12, 15, Action.INDEX, Outcome.UPDATED, THIRD);
        storedRegisters.add(THIRD);
        assertViolations(Rule.NOT_LINEARIZABLE, Rule.STALE_GET);
    }

    @Test
    void detectsAReadOfARolledBackWrite() {
        addWrite(60, 70, Action.INDEX, Outcome.UNKNOWN, THIRD);
        addGet(62, 64, THIRD);
        assertViolations(Rule.ROLLED_BACK_READ);
    }

    @Test
    void detectsACompareAndSetThatSucceededOnAnOldVersion() {
        events.add(new Event.RegisterRequest(
                createCall(60, 70), KEY, Action.COMPARE_AND_SET, 12, FIRST, Outcome.UPDATED, THIRD));
        storedRegisters.add(THIRD);
        assertViolations(Rule.WRONG_CONDITION_RESULT);
    }

    @Test
    void detectsAConflictOnTheCurrentVersion() {
        events.add(new Event.RegisterRequest(
                createCall(60, 70), KEY, Action.COMPARE_AND_SET, 12, SECOND, Outcome.CONFLICT, null));
        assertViolations(Rule.WRONG_CONDITION_RESULT);
    }

    @Test
    void detectsACreateOverAnExistingDocument() {
        addWrite(60, 70, Action.CREATE, Outcome.UNKNOWN, THIRD);
        storedRegisters.add(THIRD);
        assertViolations(Rule.WRONG_CONDITION_RESULT);
    }

    @Test
    void detectsAnUpdateMergedWithAnOldVersion() {
        Version merged = new Version(KEY, 2, 1, 3, 12, FIRST.value());
        addWrite(60, 70, Action.UPDATE, Outcome.UPDATED, merged);
        storedRegisters.add(merged);
        assertViolations(Rule.WRONG_CONDITION_RESULT);
    }

    @Test
    void detectsARegisterWriteAppliedTwice() {
        storedRegisters.add(createVersion(2, SECOND.value()));
        assertViolations(Rule.DUPLICATE_WRITE);
    }

    @Test
    void detectsAnExtraWriteInCompactedHistory() {
        addWrite(60, 70, Action.INDEX, Outcome.UPDATED, createVersion(3, 13));
        compactRegistersTo(createVersion(3, 13));
        assertViolations(Rule.DUPLICATE_WRITE);
    }

    @Test
    void detectsALogDocumentStoredUnderTwoGeneratedIds() {
        storedLogs.add(new Version("other", 1, 1, 1, LOG.value(), LOG.value()));
        assertViolations(Rule.DUPLICATE_WRITE);
    }

    @Test
    void detectsARejectedWriteThatWasApplied() {
        events.add(new Event.Bulk(createCall(20, 30), 101, List.of(Outcome.REJECTED), List.of()));
        storedLogs.add(NEXT_LOG);
        assertViolations(Rule.FAILED_WRITE_APPLIED);
    }

    @Test
    void detectsARetryThatConflictedWithItself() {
        events.add(new Event.RegisterRequest(
                createCall(60, 70), KEY, Action.COMPARE_AND_SET, 12, SECOND, Outcome.CONFLICT, null));
        storedRegisters.add(THIRD);
        assertViolations(Rule.FAILED_WRITE_APPLIED);
    }

    @Test
    void detectsACorruptSource() {
        storedLogs.add(new Version("other", 1, 1, 1, Version.CORRUPT, 5));
        assertViolations(Rule.UNKNOWN_DOCUMENT);
    }

    @Test
    void detectsALogSearchOlderThanTheRefreshInterval() {
        events.add(new Event.LogSearch(createCall(1_020, 1_100), 0, 200, Map.of()));
        assertViolations(Rule.WRONG_SEARCH_RESULT);
    }

    @Test
    void detectsALogSearchThatCountsARolledBackWrite() {
        events.add(new Event.Bulk(createCall(20, 30), 101, List.of(Outcome.UNKNOWN), List.of()));
        events.add(new Event.LogSearch(createCall(40, 50), 0, 200, Map.of(100L, 1L, 101L, 1L)));
        assertViolations(Rule.WRONG_SEARCH_RESULT);
    }

    @Test
    void detectsARegisterSearchOlderThanARefresh() {
        events.add(new Event.Refresh(createCall(60, 70), REGISTERS));
        events.add(new Event.RegisterSearch(createCall(80, 90), List.of(FIRST)));
        assertViolations(Rule.WRONG_SEARCH_RESULT);
    }

    @Test
    void detectsTwoVersionsOfADocumentInOneSearch() {
        events.add(new Event.RegisterSearch(createCall(80, 90), List.of(FIRST, SECOND)));
        assertViolations(Rule.WRONG_SEARCH_RESULT);
    }

    @Test
    void reportsAnInvalidResponse() {
        events.add(new Event.InvalidResponse("index_not_found_exception"));
        assertViolations(Rule.INVALID_RESPONSE);
    }

    @Test
    void rejectsAHistoryWithoutAcknowledgedWrites() {
        events.removeIf(Event.Bulk.class::isInstance);
        storedLogs.clear();
        assertViolations(Rule.INSUFFICIENT_HISTORY);
    }

    private static Version createVersion(long seqNo, long value) {
        return new Version(KEY, seqNo, 1, seqNo + 1, value, value);
    }

    private static Event.Call createCall(long startMillis, long endMillis) {
        return new Event.Call(startMillis * 1_000_000, endMillis * 1_000_000, "node-1");
    }

    private void addWrite(long startMillis, long endMillis, Action action, Outcome outcome, Version version) {
        events.add(new Event.RegisterRequest(
                createCall(startMillis, endMillis),
                KEY,
                action,
                version.value(),
                null,
                outcome,
                outcome.isAcknowledged() ? version : null));
    }

    private void addGet(long startMillis, long endMillis, Version result) {
        Outcome outcome = result == null ? Outcome.NOT_FOUND : Outcome.FOUND;
        events.add(new Event.RegisterRequest(
                createCall(startMillis, endMillis), KEY, Action.GET, Version.UNKNOWN, null, outcome, result));
    }

    private void addAssignment(String... nodes) {
        events.add(new Event.Assignment(REGISTERS, 0, Set.of(nodes)));
    }

    private void addFileCopy(String reason) {
        events.add(new Event.Recovery(REGISTERS, 0, "node-2", "files", 4_096, reason, true));
    }

    private void compactRegistersTo(Version onlyRetainedVersion) {
        storedRegisters.clear();
        storedRegisters.add(onlyRetainedVersion);
        oldestRegisterSeqNo = onlyRetainedVersion.seqNo();
    }

    private void addFinalCopy(String index, long fromSeqNo, List<Version> operations) {
        long maxSeqNo = operations.isEmpty() ? -1 : operations.getLast().seqNo();
        events.add(new Event.FinalCopy(
                new Event.FeedPage(index, 0, "node-1", fromSeqNo, maxSeqNo + 1, maxSeqNo, operations),
                maxSeqNo,
                maxSeqNo));
    }

    private Violations findViolations() {
        addFinalCopy(LOGS, 0, storedLogs);
        addFinalCopy(REGISTERS, oldestRegisterSeqNo, storedRegisters);
        return HistoryChecker.checkHistory(new RecordedHistory(events), false);
    }

    private void assertViolations(Rule... expectedRules) {
        Violations violations = findViolations();
        assertThat(violations.getViolatedRules()).as("%s", violations).containsExactlyInAnyOrder(expectedRules);
    }
}
