package io.seqstore.tests.history;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One line of a history file. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(Event.Header.class),
    @JsonSubTypes.Type(Event.RegisterRequest.class),
    @JsonSubTypes.Type(Event.RegisterSearch.class),
    @JsonSubTypes.Type(Event.Bulk.class),
    @JsonSubTypes.Type(Event.LogGet.class),
    @JsonSubTypes.Type(Event.LogSearch.class),
    @JsonSubTypes.Type(Event.Refresh.class),
    @JsonSubTypes.Type(Event.FeedPage.class),
    @JsonSubTypes.Type(Event.FinalCopy.class),
    @JsonSubTypes.Type(Event.Assignment.class),
    @JsonSubTypes.Type(Event.Recovery.class),
    @JsonSubTypes.Type(Event.ModelCheck.class),
    @JsonSubTypes.Type(Event.ModelState.class),
    @JsonSubTypes.Type(Event.InvalidResponse.class),
    @JsonSubTypes.Type(Event.Note.class)
})
public sealed interface Event {
    /** A request's interval on the recorder's monotonic clock, and where it was sent. */
    record Call(long startNanos, long endNanos, String target) {
        /** Later than every recorded time, which may come from another process. */
        private static final long FINAL_TIME_NANOS = Long.MAX_VALUE / 2;

        public static Call createFinalRead(String target) {
            return new Call(FINAL_TIME_NANOS, FINAL_TIME_NANOS + 1, "final read of " + target);
        }
    }

    /** The first event. The log index is append-only; the register index holds {@code keyCount} documents. */
    record Header(
            String logIndex,
            String registerIndex,
            int shardCount,
            int replicaCount,
            int keyCount,
            long startEpochMillis)
            implements Event {
        public static final long REFRESH_INTERVAL_NANOS = 1_000_000_000L;
    }

    /** {@code expectedVersion} is the condition of a compare-and-set; {@code result} was written or read. */
    record RegisterRequest(
            Call call,
            String key,
            Action action,
            long value,
            @Nullable Version expectedVersion,
            Outcome outcome,
            @Nullable Version result)
            implements Event {}

    /** A search for all registers. */
    record RegisterSearch(Call call, List<Version> hits) implements Event {}

    /** One attempt to store log documents with consecutive values. {@code firstValue} identifies the bulk. */
    record Bulk(Call call, long firstValue, List<Outcome> outcomes, List<Version> acknowledgedVersions)
            implements Event {}

    /** A get of a log document that began after its acknowledgment. */
    record LogGet(
            Call call, Version expectedVersion, @Nullable Version result) implements Event {}

    /** Document counts by bulk, for the bulks with {@code minBulk <= firstValue <= maxBulk}. */
    record LogSearch(Call call, long minBulk, long maxBulk, Map<Long, Long> countsByBulk) implements Event {}

    /** A refresh that succeeded on every shard. */
    record Refresh(Call call, String index) implements Event {}

    /** All operations of one copy with {@code fromSeqNo <= seqNo < nextSeqNo}. */
    record FeedPage(
            String index,
            int shard,
            String node,
            long fromSeqNo,
            long nextSeqNo,
            long globalCheckpoint,
            List<Version> operations)
            implements Event {}

    /** A copy's retained history and checkpoints after writes and faults have stopped. */
    record FinalCopy(FeedPage history, long maxSeqNo, long localCheckpoint) implements Event {}

    /** A sample of the cluster's own account of a shard. */
    sealed interface ShardEvent extends Event {
        String index();

        int shard();
    }

    /** The nodes that had a copy of the shard, in sync or not, at some time. */
    record Assignment(String index, int shard, Set<String> nodes) implements ShardEvent {}

    record Recovery(String index, int shard, String node, String mode, long fileBytes, String reason, boolean finished)
            implements ShardEvent {}

    /** A response that was compared with a client's model. {@code difference} is null if they agree. */
    record ModelCheck(Call call, String kind, @Nullable String difference) implements Event {}

    /** All documents that {@code groups} must hold after the run. */
    record ModelState(String index, List<Long> groups, List<LiveDocument> documents) implements Event {}

    /** A response that is wrong whatever the other requests did. */
    record InvalidResponse(String description) implements Event {}

    /** A fault or another remark, for diagnosis. */
    record Note(long timeNanos, String text) implements Event {}
}
