package io.seqstore.rest.document;

import io.seqstore.common.StoreException;
import io.seqstore.common.batch.VersionType;
import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.common.batch.WriteRequest;
import io.seqstore.common.column.SplitSources;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.node.catalog.name.IndexNames;
import io.seqstore.node.catalog.name.IndexOptions;
import io.seqstore.node.ingest.Pipeline;
import io.seqstore.node.write.BulkWrite;
import io.seqstore.node.write.RetryCancellation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The parsed items of one write request. Their sources stay in the request body, unless a pipeline replaces them. Not thread-safe. */
final class WriteItems {
    /** The error type of an item that cannot be resent without reordering the writes to its document. */
    static final String OVERTAKEN_TYPE = "write_order_exception";

    private final byte[] body;
    private final int maxDocumentBytes;
    private final List<Item> items = new ArrayList<>();
    private final Map<WriteTarget.Name, WriteTarget> targets = new HashMap<>();

    private final BitSet droppedOutputs = new BitSet(0);

    /** By item index, whether a later item of the request has already reached the same document. */
    private IntPredicate isOvertaken = _ -> false;

    /** Passes the changes of a pipeline on to the items from which these were selected. */
    private ObjIntConsumer<Item> changeListener = (_, _) -> {};

    /** What validation found out about the sources. It is kept only until they are encoded. */
    private @Nullable SplitSources splitSources;

    record DocumentKey(String indexName, @Nullable String id) {}

    /**
     * @param isProcessed whether {@code source} is the output of the item's last pipeline, so that a resend must run none
     * @param failure why the header or the source is invalid, or why a pipeline did not pass the item
     */
    record Item(
            WriteHeader header,
            byte[] source,
            int sourceOffset,
            int sourceLength,
            boolean isProcessed,
            @Nullable StoreException failure) {
        Item withState(WriteHeader newHeader, @Nullable StoreException newFailure) {
            return new Item(newHeader, source, sourceOffset, sourceLength, isProcessed, newFailure);
        }
    }

    WriteItems(byte[] body, int maxDocumentBytes) {
        this.body = body;
        this.maxDocumentBytes = maxDocumentBytes;
    }

    /** Validates the options. A failure is recorded in the header, since it affects only the items that use it. */
    WriteHeader createHeader(
            WriteAction action, String indexName, @Nullable String id, Function<String, @Nullable String> options) {
        WriteTarget.Name name;
        WriteItem item;
        try {
            String pipeline = options.apply("pipeline");
            if (pipeline != null && !pipeline.isEmpty() && !pipeline.equals(IndexSettings.NO_PIPELINE)) {
                Pipeline.validateName(pipeline);
            }
            name = new WriteTarget.Name(
                    parseTargetName(indexName),
                    IndexOptions.parseFlag(options, "require_alias", false),
                    IndexOptions.parseFlag(options, "require_data_stream", false),
                    pipeline == null || pipeline.isEmpty() ? null : pipeline,
                    /* isChosenByPipeline= */ false);
            item = WriteHeader.parseItem(action, id, options);
        } catch (StoreException failure) {
            return createFailedHeader(action, indexName, id, failure);
        }
        return new WriteHeader(action, targets.computeIfAbsent(name, WriteTarget::new), item, null);
    }

    /** Returns {@code header} with the target that a pipeline chose, which the caller must resolve. */
    WriteHeader redirectHeader(WriteHeader header, String indexName) {
        WriteTarget.Name original = header.target().getName();
        WriteTarget.Name name = new WriteTarget.Name(
                parseTargetName(indexName),
                original.requireAlias(),
                original.requireDataStream(),
                IndexSettings.NO_PIPELINE,
                /* isChosenByPipeline= */ true);
        return header.withTarget(targets.computeIfAbsent(name, WriteTarget::new));
    }

    private static String parseTargetName(String indexName) {
        if (indexName.isEmpty() || IndexNames.getResourceName(indexName).length() > IndexNames.MAX_NAME_BYTES) {
            throw WriteHeader.createValidationError(
                    "[_index] is missing or exceeds " + IndexNames.MAX_NAME_BYTES + " bytes");
        }
        return IndexNames.resolveDateMath(indexName);
    }

    static WriteHeader createFailedHeader(
            WriteAction action, String indexName, @Nullable String id, StoreException failure) {
        return new WriteHeader(
                action,
                new WriteTarget(new WriteTarget.Name(indexName, false, false, null, false)),
                WriteItem.of(action, id, null),
                failure);
    }

    /** Adds an item whose source is valid JSON, or empty for a delete. */
    void addItem(WriteHeader header, int sourceOffset, int sourceLength) {
        items.add(admitItem(
                new Item(header, body, sourceOffset, sourceLength, /* isProcessed= */ false, header.failure())));
    }

    void addFailure(WriteHeader header, StoreException failure) {
        items.add(new Item(header, body, 0, 0, /* isProcessed= */ false, failure));
    }

    void setSplitSources(@Nullable SplitSources sources) {
        splitSources = sources;
    }

    /** Only the first call has a result. */
    @Nullable
    SplitSources takeSplitSources() {
        SplitSources sources = splitSources;
        splitSources = null;
        return sources;
    }

    /** Gives an item the output of a pipeline. */
    void replaceItem(int itemIndex, WriteHeader header, byte[] source, boolean isProcessed) {
        setItem(itemIndex, admitItem(new Item(header, source, 0, source.length, isProcessed, null)));
    }

    /** Drops the output of a pipeline, for an item that is not repeated. */
    void dropOutput(int itemIndex) {
        Item item = items.get(itemIndex);
        setItem(itemIndex, new Item(item.header, body, 0, 0, item.isProcessed, item.failure));
        droppedOutputs.set(itemIndex);
    }

    /** Returns false once the item's output is dropped, which makes its result final. */
    boolean isRepeatable(int itemIndex) {
        return !droppedOutputs.get(itemIndex);
    }

    /** Returns 0 if the item's source is in the body. */
    @SuppressWarnings("ReferenceEquality")
    int getOutputLength(int itemIndex) {
        Item item = items.get(itemIndex);
        return item.source == body ? 0 : item.sourceLength;
    }

    /** The item keeps its source, so that {@link #renewTargets} can repeat it. An earlier failure stays. */
    void failItem(int itemIndex, StoreException failure) {
        Item item = items.get(itemIndex);
        if (item.failure == null) {
            setItem(itemIndex, item.withState(item.header, failure));
        }
    }

    void failItemsFrom(int firstIndex, StoreException failure) {
        IntStream.range(firstIndex, items.size()).forEach(itemIndex -> failItem(itemIndex, failure));
    }

    private void setItem(int itemIndex, Item item) {
        items.set(itemIndex, item);
        changeListener.accept(item, itemIndex);
    }

    /** Fails an item whose source is too large, and otherwise lets it create its index. */
    private Item admitItem(Item item) {
        WriteHeader header = item.header;
        // A pipeline can add an upsert to an update, whose primary checks the size of the resulting document.
        boolean hasAddedUpsert = header.action() == WriteAction.UPDATE
                && (item.isProcessed || header.target().getName().isChosenByPipeline());
        if (item.sourceLength > (hasAddedUpsert ? 2L : 1L) * maxDocumentBytes) {
            return item.withState(
                    header,
                    StoreException.ofIllegalArgument("document of " + item.sourceLength
                            + " bytes exceeds http.max_document_size=" + maxDocumentBytes + " bytes"));
        }
        if (header.action() != WriteAction.DELETE || header.item().versionType() != VersionType.INTERNAL) {
            header.target().allowCreation();
        }
        return item;
    }

    Item getItem(int itemIndex) {
        return items.get(itemIndex);
    }

    /** Requires every target to be resolved. */
    boolean hasPipeline() {
        for (WriteTarget target : targets.values()) {
            if (target.hasPipeline()) {
                return true;
            }
        }
        return false;
    }

    int getItemCount() {
        return items.size();
    }

    WriteHeader getHeader(int itemIndex) {
        return items.get(itemIndex).header;
    }

    Collection<WriteTarget> getTargets() {
        return targets.values();
    }

    /** Gives the items at the ascending {@code itemIndices} new, unresolved targets, and returns these items. */
    WriteItems renewTargets(int[] itemIndices) {
        WriteItems selected = new WriteItems(body, maxDocumentBytes);
        Map<DocumentKey, Integer> lastSentIndices = new HashMap<>();
        for (int itemIndex = 0; itemIndex < items.size(); itemIndex++) {
            Item item = items.get(itemIndex);
            if (item.failure == null
                    && item.header.item().id() != null
                    && Arrays.binarySearch(itemIndices, itemIndex) < 0) {
                lastSentIndices.put(getDocumentKey(itemIndex), itemIndex);
            }
        }
        selected.changeListener = (item, index) -> items.set(itemIndices[index], item);
        selected.isOvertaken =
                index -> lastSentIndices.getOrDefault(selected.getDocumentKey(index), -1) > itemIndices[index];
        for (int itemIndex : itemIndices) {
            Item item = items.get(itemIndex);
            WriteTarget target =
                    selected.targets.computeIfAbsent(item.header.target().getName(), WriteTarget::new);
            selected.items.add(admitItem(item.withState(item.header.withTarget(target), null)));
            items.set(itemIndex, selected.items.getLast());
        }
        return selected;
    }

    DocumentKey getDocumentKey(int itemIndex) {
        WriteHeader header = getHeader(itemIndex);
        return new DocumentKey(header.target().getIndexName(), header.item().id());
    }

    /**
     * Requires every target to be resolved.
     *
     * @param isBulk whether an {@code index} action with an id may create a document in a data stream
     */
    BulkWrite toBulkWrite(BulkWrite.FailedShards failedShards, RetryCancellation cancellation, boolean isBulk) {
        BulkWrite bulk = new BulkWrite(failedShards, cancellation);
        for (Item item : items) {
            WriteHeader header = item.header;
            WriteItem writeItem = isBulk ? header.target().adaptBulkItem(header.item()) : header.item();
            StoreException failure =
                    item.failure != null ? item.failure : header.target().findFailure(writeItem);
            if (failure != null) {
                bulk.addFailure(failure);
            } else if (isOvertaken.test(bulk.getItemCount())) {
                bulk.addFailure(
                        new StoreException(
                                429,
                                OVERTAKEN_TYPE,
                                "[" + writeItem.id()
                                        + "]: not applied, because an alias moved or the item was refused, and a later item of the bulk has already reached the document"));
            } else {
                WriteTarget target = header.target();
                int itemIndex =
                        bulk.addItem(target.getIndex(), writeItem, item.source, item.sourceOffset, item.sourceLength);
                if (target.getAliasEpoch() != WriteRequest.NO_ALIAS) {
                    bulk.setAliasEpoch(itemIndex, target.getAliasEpoch());
                }
            }
        }
        return bulk;
    }
}
