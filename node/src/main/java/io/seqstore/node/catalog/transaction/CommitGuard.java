package io.seqstore.node.catalog.transaction;

import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.EntryConditions;
import io.seqstore.controller.ControllerClient;
import io.seqstore.controller.state.Command;
import io.seqstore.controller.state.ShardShare;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The credential on whose behalf metadata is changed. */
public interface CommitGuard {
    /** Bound on the thread that handles a request. It is unbound for a node's own changes. */
    ScopedValue<CommitGuard> CURRENT = ScopedValue.newInstance();

    /** Throws unless the credential has the same privileges in {@code metadata} as when the request was authorized. */
    void requireValid(ClusterMetadata metadata);

    /** As {@link #requireValid}, and returns the conditions under which that stays true. */
    default EntryConditions createConditions(ClusterMetadata metadata) {
        requireValid(metadata);
        return EntryConditions.NONE;
    }

    /** Returns a test for the names of the indices in the caller's {@link ShardShare}, or null if it may use the whole limit. */
    default @Nullable Predicate<String> findTenantIndices() {
        return null;
    }

    /** Commits {@code command} at most once, unless the credential has changed since the request was authorized. */
    default CompletableFuture<ClusterMetadata> executeCommand(ControllerClient controller, Command command) {
        return controller
                .fetchLatestMetadata()
                .thenCompose(metadata -> controller.executeOperatorCommand(createConditions(metadata), command));
    }
}
