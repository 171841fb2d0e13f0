package io.seqstore.node.fields;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.controller.ControllerClient;
import io.seqstore.search.mapping.DynamicFieldsBuilder;
import io.seqstore.search.mapping.FieldProposal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits proposals, in one round at a time per index. A round takes every request that arrived during the previous one,
 * so shards that meet the same field at once cost one transaction. The transaction is a compare-and-set, so several nodes
 * may decide for one index. Thread-safe.
 */
final class FieldDecider {
    private static final Logger LOGGER = LoggerFactory.getLogger(FieldDecider.class);

    /** @param metadataVersion completes with a version that has a decision on each of the proposals */
    private record Round(List<FieldProposal> proposals, CompletableFuture<Long> metadataVersion) {}

    private final ControllerClient controller;
    private final ShardScans scans;
    private final Map<Long, Round> queuedRounds = new HashMap<>();
    private final Set<Long> activeIndexIds = new HashSet<>();
    private final AtomicBoolean cleaning = new AtomicBoolean();

    FieldDecider(ControllerClient controller, ShardScans scans) {
        this.controller = controller;
        this.scans = scans;
    }

    /** Returns whether the index is upgrading, or would accept one of {@code proposals}. */
    static boolean needsDecision(ClusterMetadata metadata, long indexId, List<FieldProposal> proposals) {
        IndexMetadata index = metadata.findIndex(indexId);
        return index != null
                && (MappedFieldsReader.isUpgrading(metadata, indexId)
                        || proposals.stream()
                                .anyMatch(
                                        new DynamicFieldsBuilder(MappedFieldsReader.getCatalog(metadata, index))
                                                ::acceptProposal));
    }

    synchronized CompletableFuture<Long> decideFields(long indexId, List<FieldProposal> proposals) {
        Round round =
                queuedRounds.computeIfAbsent(indexId, _ -> new Round(new ArrayList<>(), new CompletableFuture<>()));
        round.proposals.addAll(proposals);
        if (activeIndexIds.add(indexId)) {
            Thread.startVirtualThread(() -> runRounds(indexId));
        }
        return round.metadataVersion.copy();
    }

    /** Deletes the entries that no index needs, in the background. After a failure, the next call deletes them. */
    void startCleanup() {
        if (cleaning.compareAndSet(false, true)) {
            Thread.startVirtualThread(() -> {
                try {
                    for (List<MetadataChange> changes = FieldEntries.planCleanup(controller.getMetadata());
                            !changes.isEmpty();
                            changes = FieldEntries.planCleanup(controller.getMetadata())) {
                        controller.executeTransaction(changes).join();
                    }
                } catch (CompletionException e) {
                    LOGGER.debug("unused field entries were not deleted", e);
                } finally {
                    cleaning.set(false);
                }
            });
        }
    }

    private void runRounds(long indexId) {
        for (Round round = takeRound(indexId); round != null; round = takeRound(indexId)) {
            try {
                round.metadataVersion.complete(runRound(indexId, round.proposals));
            } catch (RuntimeException e) {
                round.metadataVersion.completeExceptionally(StoreException.from(e));
            }
        }
    }

    private synchronized @Nullable Round takeRound(long indexId) {
        Round round = queuedRounds.remove(indexId);
        if (round == null) {
            activeIndexIds.remove(indexId);
        }
        return round;
    }

    private long runRound(long indexId, List<FieldProposal> proposals) {
        ClusterMetadata metadata = finishUpgrade(controller.getMetadata(), indexId);
        if (!needsDecision(metadata, indexId, proposals)) {
            return metadata.getVersion();
        }
        // A shard may hold an earlier value that is unindexed or untyped. Within a shard, sequence order decides.
        IndexMetadata index = metadata.getIndex(indexId);
        proposals.addAll(0, scans.collectProposals(metadata, index));
        if (index.getShardCount() > 1) {
            proposals.sort(Comparator.comparingLong(FieldProposal::timestampMillis));
        }
        metadata = controller.getMetadata();
        while (needsDecision(metadata, indexId, proposals)) {
            metadata = commitFields(metadata, indexId, fields -> proposals.forEach(fields::acceptProposal));
        }
        return metadata.getVersion();
    }

    /** Returns metadata in which the index has the fields that its shards of release 0.1.0 recorded. */
    private ClusterMetadata finishUpgrade(ClusterMetadata metadata, long indexId) {
        if (!MappedFieldsReader.isUpgrading(metadata, indexId)) {
            return metadata;
        }
        List<FieldProposal> recordedFields = scans.collectRecordedFields(metadata, metadata.getIndex(indexId));
        ClusterMetadata latest = controller.getMetadata();
        while (MappedFieldsReader.isUpgrading(latest, indexId)) {
            latest = commitFields(
                    latest,
                    indexId,
                    fields -> recordedFields.forEach(recorded -> fields.addRecordedField(recorded.field())));
        }
        return latest;
    }

    /** Returns later metadata, which lacks the additions if another transaction came first. */
    private ClusterMetadata commitFields(
            ClusterMetadata metadata, long indexId, Consumer<DynamicFieldsBuilder> additions) {
        DynamicFieldsBuilder fields =
                new DynamicFieldsBuilder(MappedFieldsReader.getCatalog(metadata, metadata.getIndex(indexId)));
        additions.accept(fields);
        List<MetadataChange> changes = FieldEntries.planUpdate(metadata, indexId, fields.build());
        try {
            return controller.executeTransaction(changes).join();
        } catch (CompletionException e) {
            if (!StoreException.from(e).getType().equals(MetadataChange.CONFLICT_TYPE)) {
                throw e;
            }
            return controller.fetchLatestMetadata().join();
        }
    }
}
