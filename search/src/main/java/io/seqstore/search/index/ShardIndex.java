package io.seqstore.search.index;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.index.document.OperationParser;
import io.seqstore.search.mapping.FieldCatalog;
import io.seqstore.search.mapping.FieldMapping;
import io.seqstore.search.mapping.Mapping;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.store.NoLockFactory;
import org.apache.lucene.util.IOUtils;

/** The search index of one shard copy. One thread at a time may modify it; any thread may acquire a view. */
public final class ShardIndex implements Closeable {
    private final OperationSource source;
    private final Directory directory;
    private final LuceneDocumentSink sink;
    private DirectoryReader reader;
    private FieldCatalog catalog = new FieldCatalog(Mapping.EMPTY, List.of());
    private List<FieldMapping> dynamicFields = List.of();
    private volatile long indexedSeqNo = -1;
    private volatile long sizeBytes;

    /** Opens the last commit in {@code path}, or an empty index. */
    public ShardIndex(Path path, OperationSource source, long bufferBytes) throws IOException {
        this.source = source;
        directory = FSDirectory.open(path, NoLockFactory.INSTANCE);
        sink = new LuceneDocumentSink(directory, bufferBytes);
        for (Map.Entry<String, String> entry : sink.getWriter().getLiveCommitData()) {
            WireReader state = new WireReader(Base64.getDecoder().decode(entry.getValue()));
            indexedSeqNo = state.readLong();
            dynamicFields = FieldCatalog.readFields(state);
        }
        reader = openReader(indexedSeqNo);
    }

    public long getIndexedSeqNo() {
        return indexedSeqNo;
    }

    /** Returns the number of operations that is efficient to index at once. */
    public int getBatchOperationCount() {
        return 50_000;
    }

    public long getSizeBytes() {
        return sizeBytes;
    }

    /** Indexes the operations up to {@code toSeqNo} and makes them visible to later views. */
    public void indexOperations(long toSeqNo) throws IOException {
        OperationParser parser = new OperationParser(source::getMapping, dynamicFields, source.getFieldLimit(), sink);
        long nextSeqNo = indexedSeqNo + 1;
        while (nextSeqNo <= toSeqNo) {
            List<Batch> batches = source.readBatches(nextSeqNo, toSeqNo);
            if (batches.isEmpty()) {
                break;
            }
            for (Batch batch : batches) {
                int end = batch.findCeilingIndex(toSeqNo + 1);
                for (int index = batch.findCeilingIndex(nextSeqNo); index < end; index++) {
                    parser.parseOperation(batch, index);
                }
                nextSeqNo = batch.getLastSeqNo() + 1;
            }
        }
        DirectoryReader newReader = openReader(toSeqNo);
        synchronized (this) {
            reader.decRef();
            reader = newReader;
            indexedSeqNo = Math.max(indexedSeqNo, toSeqNo);
            dynamicFields = parser.getDynamicFields();
        }
    }

    /** Makes the indexed operations durable. */
    public void commit() throws IOException {
        WireWriter state = new WireWriter().writeLong(indexedSeqNo);
        FieldCatalog.writeFields(dynamicFields, state);
        sink.getWriter()
                .setLiveCommitData(Map.of("state", Base64.getEncoder().encodeToString(state.toByteArray()))
                        .entrySet());
        sink.getWriter().commit();
    }

    /** Returns a view of the indexed operations, which the caller must close. */
    public synchronized SearchView acquireView() {
        Mapping mapping = source.getLatestMapping();
        if (!mapping.equals(catalog.getMapping())
                || dynamicFields.size() != catalog.getDynamicFields().size()) {
            catalog = new FieldCatalog(mapping, dynamicFields);
        }
        long maxSeqNo = indexedSeqNo;
        reader.incRef();
        return new SearchView(reader, catalog, maxSeqNo, id -> source.findSeqNo(id, maxSeqNo));
    }

    @Override
    public void close() throws IOException {
        IOUtils.close(reader, sink.getWriter(), directory);
    }

    private DirectoryReader openReader(long seqNo) throws IOException {
        DirectoryReader newReader = DirectoryReader.open(sink.getWriter());
        Closeable lease = source.retainHistory(seqNo);
        newReader.getReaderCacheHelper().addClosedListener(_ -> lease.close());
        long totalBytes = 0;
        for (LeafReaderContext leaf : newReader.leaves()) {
            totalBytes += ((SegmentReader) leaf.reader()).getSegmentInfo().sizeInBytes();
        }
        sizeBytes = totalBytes;
        return newReader;
    }
}
