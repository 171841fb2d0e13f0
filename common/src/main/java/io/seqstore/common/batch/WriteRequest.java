package io.seqstore.common.batch;

import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/** The immutable items that a coordinator sends to one primary. Item {@code i} has source {@code i}; a delete's is empty. */
public final class WriteRequest {
    /** The alias epoch of a request that names its index directly. It exceeds every other epoch. */
    public static final long NO_ALIAS = Long.MAX_VALUE;

    /** The mapping version of a request whose primary chooses it. */
    public static final int LATEST_MAPPING = -1;

    private final RequestId requestId;
    private final long aliasEpoch;
    private final int mappingVersion;
    private final SourceBlocks sources;

    /** Empty if no item has an id or a routing. */
    private final List<WriteItem> items;

    private final boolean hasExplicitId;
    private final boolean hasRouting;

    private WriteRequest(
            RequestId requestId, long aliasEpoch, int mappingVersion, List<WriteItem> items, SourceBlocks sources) {
        boolean foundId = false;
        boolean foundRouting = false;
        for (WriteItem item : items) {
            foundId |= item.id() != null;
            foundRouting |= item.routing() != null;
        }
        this.requestId = requestId;
        this.aliasEpoch = aliasEpoch;
        this.mappingVersion = mappingVersion;
        this.sources = sources;
        this.hasExplicitId = foundId;
        this.hasRouting = foundRouting;
        this.items = foundId || foundRouting ? List.copyOf(items) : List.of();
    }

    /** Verifies the block checksums. The result shares the reader's array. */
    public static WriteRequest readFrom(WireReader reader) {
        return new WriteRequest(
                RequestId.readFrom(reader),
                reader.readLong(),
                LATEST_MAPPING,
                reader.readList(WriteItem::readFrom),
                SourceBlocks.readFrom(reader));
    }

    /** Omits the mapping version, which follows the other fields of the enclosing message. */
    public void writeTo(WireWriter writer) {
        requestId.writeTo(writer);
        writer.writeLong(aliasEpoch);
        writer.writeCollection(items, WriteItem::writeTo);
        sources.writeTo(writer);
    }

    public RequestId getRequestId() {
        return requestId;
    }

    public WriteRequest withRequestId(RequestId newRequestId) {
        return new WriteRequest(newRequestId, aliasEpoch, mappingVersion, items, sources);
    }

    /** Returns the index's alias epoch in the metadata from which the coordinator resolved an alias, or {@link #NO_ALIAS}. */
    public long getAliasEpoch() {
        return aliasEpoch;
    }

    public WriteRequest withAliasEpoch(long epoch) {
        return epoch == aliasEpoch ? this : new WriteRequest(requestId, epoch, mappingVersion, items, sources);
    }

    /** Returns the committed mapping version under which a restore has the items indexed, or {@link #LATEST_MAPPING}. */
    public int getMappingVersion() {
        return mappingVersion;
    }

    public WriteRequest withMappingVersion(int version) {
        return version == mappingVersion ? this : new WriteRequest(requestId, aliasEpoch, version, items, sources);
    }

    public int getItemCount() {
        return sources.getSourceCount();
    }

    public WriteItem getItem(int itemIndex) {
        return items.isEmpty() ? WriteItem.GENERATED : items.get(itemIndex);
    }

    /** Returns the explicit or generated id of an item. */
    public String getId(int itemIndex) {
        String id = getItem(itemIndex).id();
        return id != null ? id : GeneratedIds.formatId(requestId, itemIndex);
    }

    public SourceBlocks getSources() {
        return sources;
    }

    public boolean hasOnlyGeneratedIds() {
        return !hasExplicitId;
    }

    public boolean hasRouting() {
        return hasRouting;
    }

    /** Compresses on the calling thread. It is empty, and reusable, after {@link #build}. */
    public static final class Builder {
        private final List<WriteItem> items = new ArrayList<>();
        private final SourceAppender sources;

        /** Stores the sources as rows. */
        public Builder() {
            this(new SourceBlocks.Builder());
        }

        public Builder(SourceAppender sources) {
            this.sources = sources;
        }

        /** A request holds at most {@link GeneratedIds#MAX_ITEM_COUNT} items. */
        public Builder addItem(WriteItem item, byte[] source, int offset, int length) {
            if (items.size() == GeneratedIds.MAX_ITEM_COUNT) {
                throw new IllegalStateException("request already has the maximum itemCount=" + items.size());
            }
            items.add(item);
            sources.addSource(source, offset, length);
            return this;
        }

        public Builder addItem(WriteItem item, byte[] source) {
            return addItem(item, source, 0, source.length);
        }

        public int getItemCount() {
            return items.size();
        }

        public WriteRequest build(RequestId requestId) {
            WriteRequest request = new WriteRequest(requestId, NO_ALIAS, LATEST_MAPPING, items, sources.build());
            items.clear();
            return request;
        }
    }
}
