package io.seqstore.rest.document;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.StoreException;
import io.seqstore.common.batch.Operation;
import io.seqstore.common.batch.VersionType;
import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.common.batch.WriteRequest;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.catalog.RestoreBlock;
import io.seqstore.node.catalog.name.IndexGroup;
import io.seqstore.node.catalog.name.IndexNames;
import io.seqstore.node.catalog.name.IndexResolver;
import io.seqstore.node.catalog.template.Templates;
import io.seqstore.node.catalog.transaction.CommitGuard;
import io.seqstore.replication.primary.AliasFence;
import io.seqstore.rest.http.Authorizer;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RestRequest;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A name that the items of one request write to. It is resolved once, after parsing, to an index or a failure. */
final class WriteTarget {
    private static final Map<WriteAction, Privilege> ACTION_PRIVILEGES = Map.of(
            WriteAction.CREATE, Privilege.CREATE_DOC,
            WriteAction.INDEX, Privilege.OVERWRITE_DOC,
            WriteAction.UPDATE, Privilege.UPDATE_DOC,
            WriteAction.DELETE, Privilege.DELETE_DOC);

    private static final long FIRST_ALIAS_EPOCH = 0;

    private final Name name;
    private @Nullable IndexMetadata index;
    private @Nullable StoreException failure;
    private long aliasEpoch = WriteRequest.NO_ALIAS;
    private boolean isDataStream;
    private boolean isCreationAllowed;
    private final Set<WriteAction> allowedActions = EnumSet.noneOf(WriteAction.class);
    private boolean hasTimedOut;

    /** The first pipeline of a target that fails {@code require_alias} or {@code require_data_stream}. It can choose one that passes. */
    private @Nullable String redirectingPipeline;

    /** What an item gets that {@link #index} refuses and lacks. Null unless a resend names another index than the write index. */
    private @Nullable StoreException redirect;

    /** Whether {@link #index} was named by a resend and has left this target, so that it must store no item. */
    private boolean isFormerIndex;

    /**
     * A target as the client or a pipeline named it, with date math resolved.
     *
     * @param pipeline replaces the default pipeline of the index
     * @param isChosenByPipeline keeps it apart from the client's targets, which are resolved before the pipelines run
     */
    record Name(
            String text,
            boolean requireAlias,
            boolean requireDataStream,
            @Nullable String pipeline,
            boolean isChosenByPipeline) {}

    WriteTarget(Name name) {
        this.name = name;
    }

    /** Called for each valid item that stores something: a plain delete or a rejected document creates no index. */
    void allowCreation() {
        isCreationAllowed = true;
    }

    /**
     * Resolves the name, creating its index or data stream if necessary. The result never fails.
     *
     * @param timeout after which the target fails, although a creation continues
     */
    CompletableFuture<?> resolveIndex(
            Catalog catalog,
            ClusterMetadata localMetadata,
            Authorizer authorizer,
            @Nullable PinnedIndex pinnedIndex,
            @Nullable Duration timeout) {
        Predicate<String> isAllowed = indexName -> authorizer.isAllowed(Privilege.WRITE, indexName);
        isCreationAllowed &= authorizer.isAllowed(Privilege.CREATE_DATA_STREAM, IndexNames.getResourceName(name.text));
        CompletableFuture<ClusterMetadata> resolution = CompletableFuture.completedFuture(localMetadata)
                .thenCompose(local -> fetchMetadata(catalog, local, isAllowed, authorizer, pinnedIndex))
                .thenCompose(metadata -> catalog.confirmAliasMove(metadata, name.text));
        if (timeout != null) {
            resolution = resolution.orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS);
        }
        return resolution
                .thenAccept(metadata -> {
                    bindIndex(metadata, isAllowed, pinnedIndex);
                    String resourceName = IndexNames.getResourceName(getIndex().name());
                    ACTION_PRIVILEGES.forEach((action, privilege) -> {
                        if (authorizer.isAllowed(privilege, resourceName)) {
                            allowedActions.add(action);
                        }
                    });
                })
                .thenCompose(_ -> pinnedIndex == null
                        ? CompletableFuture.completedFuture(true)
                        : pinnedIndex
                                .requireWritable(catalog.getMetadataAccess(), timeout)
                                .thenApply(_ -> true))
                .exceptionally(error -> {
                    if (error.getCause() instanceof TimeoutException) {
                        markTimedOut(createTimeoutError("[" + name.text + "]"));
                    } else {
                        failure = RejectionPolicy.convertTargetFailure(
                                StoreException.from(error),
                                isCreationAllowed
                                        && !name.requireAlias
                                        && !name.requireDataStream
                                        && pinnedIndex == null);
                    }
                    return null;
                });
    }

    static StoreException createTimeoutError(String targetDescription) {
        return StoreException.ofUnavailableShard(
                "write to " + targetDescription + " timed out, not applied: its index was not yet created or resolved");
    }

    void markTimedOut(StoreException timeoutFailure) {
        hasTimedOut = true;
        failure = timeoutFailure;
    }

    @Nullable
    StoreException findTimeoutFailure() {
        return hasTimedOut ? failure : null;
    }

    private CompletableFuture<ClusterMetadata> fetchMetadata(
            Catalog catalog,
            ClusterMetadata local,
            Predicate<String> isAllowed,
            CommitGuard guard,
            @Nullable PinnedIndex pinnedIndex) {
        if (!IndexNames.isInUse(local, name.text)) {
            return createTarget(catalog, isAllowed, guard);
        }
        // Stale metadata hides no document: a primary refuses an alias or data stream that has moved on.
        IndexGroup group = IndexGroup.ENTRIES.findValue(local, name.text);
        boolean lacksPinnedIndex = pinnedIndex != null && pinnedIndex.isFormerIndexOf(local, name.text);
        return !lacksPinnedIndex && (group == null || group.findWriteMember() != null)
                ? CompletableFuture.completedFuture(local)
                : catalog.getMetadataAccess().fetchConfirmedMetadata();
    }

    private CompletableFuture<ClusterMetadata> createTarget(
            Catalog catalog, Predicate<String> isAllowed, CommitGuard guard) {
        IndexResolver.checkAuthorization(isAllowed, name.text);
        if (name.requireAlias || !isCreationAllowed) {
            return catalog.getMetadataAccess().fetchConfirmedMetadata();
        }
        if (!name.requireDataStream) {
            return catalog.createWriteTarget(name.text, guard);
        }
        return catalog.getMetadataAccess()
                .fetchConfirmedMetadata()
                .thenCompose(metadata ->
                        Templates.matchTemplates(metadata, name.text).target() == Templates.Target.INDEX
                                ? CompletableFuture.completedFuture(metadata)
                                : catalog.createWriteTarget(name.text, guard));
    }

    /** Blocks until every shard has {@code minimumCopies} started copies, or records a failure after {@code timeout}. */
    void waitForActiveShards(Catalog catalog, RestRequest request, int minimumCopies, Duration timeout) {
        if (index != null
                && minimumCopies != Integer.MAX_VALUE
                && minimumCopies > index.settings().getReplicaCount() + 1) {
            failure = StoreException.ofUnavailableShard("wait_for_active_shards=" + minimumCopies
                    + " exceeds the number of copies of index [" + index.name() + "]");
        } else if (index != null
                && !request.waitWhileConnected(
                        timeout, interval -> catalog.waitForActiveShards(getIndexName(), minimumCopies, interval))) {
            markTimedOut(StoreException.ofUnavailableShard(
                    "index [" + index.name() + "] has too few started copies for [wait_for_active_shards]"));
        }
    }

    private void bindIndex(ClusterMetadata metadata, Predicate<String> isAllowed, @Nullable PinnedIndex pinnedIndex) {
        IndexMetadata writeIndex = Catalog.findWriteIndex(metadata, name.text, isAllowed);
        boolean isGroup = writeIndex != null && !writeIndex.name().equals(name.text);
        isDataStream = isGroup && IndexGroup.isDataStream(metadata, name.text);
        boolean lacksAlias = name.requireAlias && (!isGroup || isDataStream);
        if (lacksAlias || (name.requireDataStream && !isDataStream)) {
            redirectingPipeline = name.pipeline != null ? name.pipeline : findDefaultPipeline(metadata, writeIndex);
        }
        if (lacksAlias) {
            throw new StoreException(
                    404, "index_not_found_exception", "require_alias=true, but [" + name.text + "] is not an alias");
        }
        if (name.requireDataStream && !isDataStream) {
            throw new StoreException(
                    404,
                    "index_not_found_exception",
                    "require_data_stream=true, but [" + name.text + "] is not a data stream");
        }
        if (writeIndex == null) {
            throw StoreException.ofIndexNotFound(name.text);
        }
        if (pinnedIndex != null) {
            if (pinnedIndex.isResend() && !pinnedIndex.indexName().equals(writeIndex.name())) {
                IndexResolver.checkAuthorization(isAllowed, pinnedIndex.indexName(), name.text);
                redirect = pinnedIndex.createMismatchError(writeIndex.name());
                isFormerIndex = pinnedIndex.isFormerIndexOf(metadata, name.text);
            }
            writeIndex = pinnedIndex.selectIndex(metadata, writeIndex);
        }
        index = RestoreBlock.requireRestored(writeIndex);
        // The primary of a former index refuses the first epoch, but only after any earlier write of the id is stable
        // or rolled back. A get alone could miss a write that is still in flight.
        aliasEpoch =
                isFormerIndex ? FIRST_ALIAS_EPOCH : isGroup ? AliasFence.getEpoch(writeIndex) : WriteRequest.NO_ALIAS;
    }

    private String findDefaultPipeline(ClusterMetadata metadata, @Nullable IndexMetadata writeIndex) {
        IndexSettings settings = writeIndex != null
                ? writeIndex.settings()
                : IndexSettings.parse(Templates.matchTemplates(metadata, name.text)
                        .definition()
                        .settings());
        return settings.getDefaultPipeline();
    }

    @Nullable
    StoreException findRedirect() {
        return redirect;
    }

    boolean isFormerIndex() {
        return isFormerIndex;
    }

    Name getName() {
        return name;
    }

    /** Returns false for a target that is not resolved to an index, unless a pipeline can still redirect its items. */
    boolean hasPipeline() {
        if (redirectingPipeline != null) {
            return !redirectingPipeline.equals(IndexSettings.NO_PIPELINE);
        }
        return index != null
                && failure == null
                && !(getFirstPipeline().equals(IndexSettings.NO_PIPELINE)
                        && getFinalPipeline().equals(IndexSettings.NO_PIPELINE));
    }

    String getFirstPipeline() {
        if (redirectingPipeline != null) {
            return redirectingPipeline;
        }
        return name.pipeline != null ? name.pipeline : getIndex().settings().getDefaultPipeline();
    }

    String getFinalPipeline() {
        return redirectingPipeline != null
                ? IndexSettings.NO_PIPELINE
                : getIndex().settings().getFinalPipeline();
    }

    boolean isDataStream() {
        return isDataStream;
    }

    long getAliasEpoch() {
        return aliasEpoch;
    }

    /** Copy tools such as elasticdump send {@code index} with an id, and exit with status 0 if every item is refused. */
    WriteItem adaptBulkItem(WriteItem item) {
        return isDataStream
                        && item.action() == WriteAction.INDEX
                        && item.versionType() == VersionType.INTERNAL
                        && item.ifSeqNo() == Operation.NO_SEQ_NO
                ? WriteItem.of(WriteAction.CREATE, item.id(), item.routing())
                : item;
    }

    /** Returns why {@code item} cannot be written to this target, or null if it can. */
    @Nullable
    StoreException findFailure(WriteItem item) {
        if (failure == null && !allowedActions.contains(item.action())) {
            return new StoreException(
                    403,
                    "security_exception",
                    "the privileges on [" + name.text + "] allow only the actions "
                            + allowedActions.toString().toLowerCase(Locale.ROOT)
                            + (allowedActions.contains(WriteAction.CREATE)
                                    ? ": to add a document with [create_doc], use op_type=create, or omit the id"
                                    : ""));
        }
        if (failure == null && isDataStream && item.action() != WriteAction.CREATE) {
            return StoreException.ofIllegalArgument("data stream [" + name.text
                    + "] is append-only: use op_type=create, omit the id, or name a backing index");
        }
        // An index that has never lost an alias would store the item.
        if (failure == null && isFormerIndex && AliasFence.getEpoch(getIndex()) == FIRST_ALIAS_EPOCH) {
            return redirect;
        }
        return failure;
    }

    @Nullable
    IndexMetadata findIndex() {
        return index;
    }

    IndexMetadata getIndex() {
        return requireNonNull(index);
    }

    /** Returns the name of the resolved index, or the requested name after a failure. */
    String getIndexName() {
        return index == null ? name.text : index.name();
    }
}
