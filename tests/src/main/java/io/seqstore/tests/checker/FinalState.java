package io.seqstore.tests.checker;

import io.seqstore.tests.checker.Violations.Rule;
import io.seqstore.tests.history.Event.FeedPage;
import io.seqstore.tests.history.Event.FinalCopy;
import io.seqstore.tests.history.RecordedHistory;
import io.seqstore.tests.history.Version;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** The longest final history of each shard, against which all other copies and change feed pages are compared. */
final class FinalState {
    private record ShardHistory(FeedPage copy, NavigableMap<Long, Version> operations) {}

    private final Map<String, ShardHistory> shards = new HashMap<>();

    FinalState(RecordedHistory history, Violations violations) {
        List<FinalCopy> copies = history.getEvents(FinalCopy.class).stream()
                .sorted(Comparator.comparingLong(copy -> copy.history().fromSeqNo()))
                .toList();
        for (FinalCopy copy : copies) {
            FeedPage page = copy.history();
            if (copy.localCheckpoint() != copy.maxSeqNo() || page.globalCheckpoint() != copy.maxSeqNo()) {
                violations.add(
                        Rule.FROZEN_CHECKPOINT,
                        describeCopy(page) + " has maxSeqNo=" + copy.maxSeqNo() + ", localCheckpoint="
                                + copy.localCheckpoint() + ", globalCheckpoint=" + page.globalCheckpoint());
            }
            ShardHistory reference = shards.computeIfAbsent(
                    formatShard(page.index(), page.shard()), key -> indexOperations(page, violations));
            if (page.globalCheckpoint() < reference.copy.globalCheckpoint()) {
                violations.add(
                        Rule.DIVERGENT_COPIES, describeCopy(page) + " ends before " + describeCopy(reference.copy));
            }
            comparePage(page, Rule.DIVERGENT_COPIES, violations);
        }
        history.getEvents(FeedPage.class).forEach(page -> comparePage(page, Rule.CHANGED_HISTORY, violations));
    }

    /** Returns false only if the shard's final history covers the sequence number and has something else there. */
    boolean mayContain(String index, int shardNumber, Version version) {
        ShardHistory shard = getShard(index, shardNumber);
        Version stored = shard.operations.get(version.seqNo());
        return version.seqNo() < shard.copy.fromSeqNo() || (stored != null && stored.matches(version));
    }

    List<Version> getOperations(String index) {
        return shards.values().stream()
                .filter(shard -> shard.copy.index().equals(index))
                .flatMap(shard -> shard.copy.operations().stream())
                .toList();
    }

    private static ShardHistory indexOperations(FeedPage copy, Violations violations) {
        NavigableMap<Long, Version> operations = new TreeMap<>();
        for (Version operation : copy.operations()) {
            Map.Entry<Long, Version> previous = operations.lastEntry();
            if (previous != null
                    && (previous.getKey() >= operation.seqNo()
                            || previous.getValue().term() > operation.term())) {
                violations.add(
                        Rule.REUSED_SEQUENCE_NUMBER,
                        describeCopy(copy) + " has " + operation + " after " + previous.getValue());
            }
            operations.put(operation.seqNo(), operation);
        }
        return new ShardHistory(copy, operations);
    }

    private void comparePage(FeedPage page, Rule rule, Violations violations) {
        ShardHistory reference = getShard(page.index(), page.shard());
        if (page.globalCheckpoint() > reference.copy.globalCheckpoint()) {
            violations.add(
                    rule,
                    describeCopy(page) + " reported globalCheckpoint=" + page.globalCheckpoint() + ", above the final "
                            + reference.copy.globalCheckpoint() + " of " + reference.copy.node());
        }
        long fromSeqNo = Math.max(page.fromSeqNo(), reference.copy.fromSeqNo());
        List<Version> expected = List.copyOf(reference
                .operations
                .subMap(fromSeqNo, Math.max(fromSeqNo, page.nextSeqNo()))
                .values());
        List<Version> actual = page.operations().stream()
                .filter(operation -> operation.seqNo() >= reference.copy.fromSeqNo())
                .toList();
        for (int index = 0; index < Math.max(expected.size(), actual.size()); index++) {
            Version expectedOperation = index < expected.size() ? expected.get(index) : null;
            Version actualOperation = index < actual.size() ? actual.get(index) : null;
            if (!Objects.equals(expectedOperation, actualOperation)) {
                violations.add(
                        rule,
                        describeCopy(page) + " returned " + actualOperation + " in [" + page.fromSeqNo() + ", "
                                + page.nextSeqNo() + "), where the final history of " + reference.copy.node() + " has "
                                + expectedOperation);
                return;
            }
        }
    }

    private ShardHistory getShard(String index, int shardNumber) {
        String shard = formatShard(index, shardNumber);
        return Objects.requireNonNull(shards.get(shard), () -> "the history has no final read of " + shard);
    }

    private static String formatShard(String index, int shardNumber) {
        return index + "[" + shardNumber + "]";
    }

    private static String describeCopy(FeedPage page) {
        return formatShard(page.index(), page.shard()) + " on " + page.node();
    }
}
