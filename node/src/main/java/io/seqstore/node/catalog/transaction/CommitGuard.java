package io.seqstore.node.catalog.transaction;

import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.EntryConditions;
import io.seqstore.controller.ControllerClient;
import io.seqstore.controller.state.Command;
import java.util.concurrent.CompletableFuture;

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

    /** Commits {@code command} at most once, unless the credential has changed since the request was authorized. */
    default CompletableFuture<ClusterMetadata> executeCommand(ControllerClient controller, Command command) {
        return controller
                .fetchLatestMetadata()
                .thenCompose(metadata -> controller.executeOperatorCommand(createConditions(metadata), command));
    }
}
