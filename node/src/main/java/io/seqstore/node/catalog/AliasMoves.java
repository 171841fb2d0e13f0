package io.seqstore.node.catalog;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.MetadataEntry;
import io.seqstore.node.catalog.transaction.EntryType;
import io.seqstore.node.catalog.transaction.MetadataAccess;
import io.seqstore.node.concurrent.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Confirms that the indices which lose an alias, or leave a data stream, refuse writes through it, as {@link AliasFence} makes them once they have the
 * metadata. Copies that are cut off together would otherwise keep acknowledging such writes. Thread-safe.
 */
final class AliasMoves {
    /** By alias name. An entry exists from a move until its confirmation, and holds back other uses of the name. */
    static final EntryType<Move> UNCONFIRMED = new EntryType<>("unconfirmed_alias_move", Move.class);

    private static final Logger LOGGER = LoggerFactory.getLogger(AliasMoves.class);

    /** Covers the failover of a primary that does not answer. */
    private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(10);

    private static final String UNCONFIRMED_CONSEQUENCE =
            "has moved, but accepts no writes until that index has its primaries again or is deleted, or until a change of the name sets accept_data_loss=true";

    private final MetadataAccess metadataAccess;

    /** Keyed by identity, so that the writes which wait for one entry share a confirmation. A failed one is evicted. */
    private final AsyncCache<MetadataEntry, Boolean> confirmations = Caffeine.newBuilder()
            .weakKeys()
            .executor(Thread::startVirtualThread)
            .buildAsync();

    /** @param indexIds the indices that may have accepted writes through the alias */
    record Move(List<Long> indexIds) {}

    AliasMoves(MetadataAccess metadataAccess) {
        this.metadataAccess = metadataAccess;
    }

    /**
     * Returns the changes that record {@code moves}, which have an element for each name that a transaction changes. Throws a
     * status 503 error if a move is unlikely to be confirmed, or if an earlier one of the same name is not. Blocks.
     */
    List<MetadataChange> prepareMoves(ClusterMetadata metadata, Map<String, Move> moves, boolean acceptsDataLoss) {
        List<MetadataChange> changes = new ArrayList<>();
        moves.forEach((alias, move) -> {
            Move earlier = UNCONFIRMED.findValue(metadata, alias);
            if (!acceptsDataLoss) {
                if (earlier != null) {
                    requireConfirmation(alias, earlier, UNCONFIRMED_CONSEQUENCE);
                }
                requireConfirmation(alias, move, "was not changed; to change it anyway, set accept_data_loss=true");
            }
            boolean needsConfirmation = !acceptsDataLoss && !move.indexIds.isEmpty();
            if (needsConfirmation || earlier != null) {
                changes.add(UNCONFIRMED.createChange(metadata, alias, needsConfirmation ? move : null));
            }
        });
        return changes;
    }

    /** Confirms the moves of {@code aliases} that are open in {@code metadata}, or throws a status 503 error. Blocks. */
    void completeMoves(ClusterMetadata metadata, Set<String> aliases) {
        List<MetadataEntry> entries = aliases.stream()
                .map(alias -> metadata.findEntry(UNCONFIRMED.getKind(), alias))
                .filter(Objects::nonNull)
                .toList();
        if (!entries.isEmpty()) {
            Futures.collectResults(entries, entry -> confirmMove(metadata, entry.name()))
                    .join();
        }
    }

    /** Completes once no previous index of {@code alias} accepts writes through it, or fails with status 503. */
    CompletableFuture<?> confirmMove(ClusterMetadata metadata, String alias) {
        MetadataEntry entry = metadata.findEntry(UNCONFIRMED.getKind(), alias);
        if (entry == null) {
            return CompletableFuture.completedFuture(true);
        }
        return confirmations.get(entry, _ -> {
            requireConfirmation(alias, requireNonNull(UNCONFIRMED.findValue(metadata, alias)), UNCONFIRMED_CONSEQUENCE);
            Thread.startVirtualThread(() -> removeEntry(entry));
            return true;
        });
    }

    private void removeEntry(MetadataEntry entry) {
        try {
            metadataAccess.commitUnannouncedChanges(
                    /* groupName= */ null,
                    metadata -> UNCONFIRMED.getVersion(metadata, entry.name()) == entry.version()
                            ? List.of(UNCONFIRMED.createChange(metadata, entry.name(), null))
                            : List.of());
        } catch (RuntimeException failure) {
            // The next change of the alias removes the entry. Until then, each node confirms it once.
            LOGGER.debug("cannot remove the confirmed move of alias [{}]", entry.name(), failure);
        }
    }

    /** The error names no index, because the caller may have no privilege on it. */
    private void requireConfirmation(String alias, Move move, String consequence) {
        List<ShardId> shardIds = move.indexIds.stream()
                .map(metadataAccess.getMetadata()::findIndex)
                .filter(Objects::nonNull)
                .flatMap(index -> index.getShardIds().stream())
                .toList();
        if (!shardIds.isEmpty() && !metadataAccess.waitForPrimaries(shardIds, CONFIRMATION_TIMEOUT)) {
            throw StoreException.ofUnavailableShard(
                    "a primary of the index that loses the name does not answer, so it may still accept writes through it. Alias or data stream ["
                            + alias + "] " + consequence);
        }
    }
}
