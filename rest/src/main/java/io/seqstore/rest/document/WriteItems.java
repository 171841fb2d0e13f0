package io.seqstore.rest.document;

import io.seqstore.common.StoreException;
import io.seqstore.common.batch.VersionType;
import io.seqstore.common.batch.WriteAction;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.common.batch.WriteRequest;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.node.catalog.IndexNames;
import io.seqstore.node.catalog.IndexOptions;
import io.seqstore.node.write.BulkWrite;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The parsed items of one write request. Their sources stay in the request body, unless a pipeline replaces them. Not thread-safe. */
final class WriteItems {
    /** Each missing target costs a controller transaction, and those of one slice of a bulk run together. */
    static final int MAX_TARGET_COUNT = 1000;

    private final byte[] body;
    private final int maxDocumentBytes;
    private final List<Item> items = new ArrayList<>();
    private final Map<WriteTarget.Name, WriteTarget> targets = new HashMap<>();

    /** Which ingest pipelines an item has passed. */
    enum Stage {
        RECEIVED,
        /** Its first pipeline chose another target, whose final pipeline is still to run. */
        REDIRECTED,
        PROCESSED
    }

    /** @param failure why the header or the source is invalid */
    record Item(
            WriteHeader header,
            Stage stage,
            byte[] source,
            int sourceOffset,
            int sourceLength,
            @Nullable StoreException failure) {}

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
            name = new WriteTarget.Name(
                    parseTargetName(indexName),
                    IndexOptions.parseFlag(options, "require_alias", false),
                    IndexOptions.parseFlag(options, "require_data_stream", false),
                    pipeline == null || pipeline.isEmpty() ? null : pipeline);
            item = WriteHeader.parseItem(action, id, options);
        } catch (StoreException failure) {
            return createFailedHeader(action, indexName, id, failure);
        }
        return new WriteHeader(action, targets.computeIfAbsent(name, WriteTarget::new), item, null);
    }

    static WriteHeader createFailedHeader(
            WriteAction action, String indexName, @Nullable String id, StoreException failure) {
        return new WriteHeader(
                action,
                new WriteTarget(new WriteTarget.Name(indexName, false, false, null)),
                WriteItem.of(action, id, null),
                failure);
    }

    /** Adds an item whose source is valid JSON, or empty for a delete. */
    void addItem(WriteHeader header, int sourceOffset, int sourceLength) {
        items.add(admitItem(new Item(header, Stage.RECEIVED, body, sourceOffset, sourceLength, header.failure())));
    }

    void addFailure(WriteHeader header, StoreException failure) {
        items.add(createFailedItem(header, failure));
    }

    void replaceItem(int itemIndex, WriteHeader header, byte[] source, Stage stage) {
        items.set(itemIndex, admitItem(new Item(header, stage, source, 0, source.length, null)));
    }

    void failItem(int itemIndex, StoreException failure) {
        items.set(itemIndex, createFailedItem(getHeader(itemIndex), failure));
    }

    /** Returns {@code header} with the target that a pipeline chose, which the caller must resolve. */
    WriteHeader redirectHeader(WriteHeader header, String indexName) {
        WriteTarget.Name name =
                new WriteTarget.Name(parseTargetName(indexName), false, false, IndexSettings.NO_PIPELINE);
        if (targets.size() >= 2 * MAX_TARGET_COUNT && !targets.containsKey(name)) {
            throw StoreException.ofOverload(
                    "the pipelines of one request chose more than " + MAX_TARGET_COUNT + " indices");
        }
        return new WriteHeader(header.action(), targets.computeIfAbsent(name, WriteTarget::new), header.item(), null);
    }

    private static String parseTargetName(String indexName) {
        if (indexName.isEmpty() || indexName.length() > IndexNames.MAX_NAME_BYTES) {
            throw WriteHeader.createValidationError(
                    "[_index] is missing or exceeds " + IndexNames.MAX_NAME_BYTES + " bytes");
        }
        return IndexNames.resolveDateMath(indexName);
    }

    /** Returns a failed item for a source that is too large, and else lets the item create its index. */
    private Item admitItem(Item item) {
        WriteHeader header = item.header;
        if (item.sourceLength > maxDocumentBytes) {
            return createFailedItem(
                    header,
                    StoreException.ofIllegalArgument("document of " + item.sourceLength
                            + " bytes exceeds http.max_document_size=" + maxDocumentBytes + " bytes"));
        }
        if (header.action() != WriteAction.DELETE || header.item().versionType() != VersionType.INTERNAL) {
            header.target().allowCreation();
        }
        return item;
    }

    private Item createFailedItem(WriteHeader header, StoreException failure) {
        return new Item(header, Stage.PROCESSED, body, 0, 0, failure);
    }

    Item getItem(int itemIndex) {
        return items.get(itemIndex);
    }

    /** Requires every target to be resolved. */
    boolean hasPipeline() {
        return targets.values().stream().anyMatch(WriteTarget::hasPipeline);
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

    /** Gives the items at {@code itemIndices} new, unresolved targets, and returns these items. */
    WriteItems renewTargets(int[] itemIndices) {
        WriteItems selected = new WriteItems(body, maxDocumentBytes);
        for (int itemIndex : itemIndices) {
            Item item = items.get(itemIndex);
            WriteTarget target =
                    selected.targets.computeIfAbsent(item.header.target().getName(), WriteTarget::new);
            WriteHeader header = new WriteHeader(item.header.action(), target, item.header.item(), null);
            selected.items.add(
                    admitItem(new Item(header, item.stage, item.source, item.sourceOffset, item.sourceLength, null)));
            items.set(itemIndex, selected.items.getLast());
        }
        return selected;
    }

    /**
     * Requires every target to be resolved.
     *
     * @param isBulk whether an {@code index} action with an id may create a document in a data stream
     */
    BulkWrite toBulkWrite(BulkWrite.FailedShards failedShards, boolean isBulk) {
        BulkWrite bulk = new BulkWrite(failedShards);
        for (Item item : items) {
            WriteHeader header = item.header;
            WriteItem writeItem = isBulk ? header.target().adaptBulkItem(header.item()) : header.item();
            StoreException failure =
                    item.failure != null ? item.failure : header.target().findFailure(writeItem);
            if (failure != null) {
                bulk.addFailure(failure);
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
