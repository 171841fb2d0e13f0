package io.seqstore.search.index;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.search.index.document.DocumentSink;
import io.seqstore.search.index.document.DocumentSink.BytesConsumer;
import io.seqstore.search.index.document.OperationParser;
import io.seqstore.search.index.document.TypeSelector;
import io.seqstore.search.index.segment.IndexDirectory;
import io.seqstore.search.index.segment.IndexLeaf;
import io.seqstore.search.mapping.DynamicFieldsBuilder;
import io.seqstore.search.mapping.FieldMapping;
import io.seqstore.search.mapping.FieldProposal;
import io.seqstore.search.mapping.Mapping;
import java.io.IOException;
import java.lang.ref.SoftReference;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.apache.lucene.index.NumericDocValues;
import org.jspecify.annotations.Nullable;

/** Finds the undecided fields of a copy's operations without indexing them. Thread-safe. */
public final class FieldScanner {
    /** More than a copy leaves unindexed, unless it is rebuilding its index from operations whose fields are decided. */
    private static final int MAX_OPERATION_COUNT = 300_000;

    private static final DocumentSink DISCARDING_SINK = new DocumentSink() {
        @Override
        public LongConsumer getLongConsumer(FieldMapping field) {
            return _ -> {};
        }

        @Override
        public BytesConsumer getBytesConsumer(FieldMapping field) {
            return (_, _, _) -> {};
        }

        @Override
        public void finishDocument() {}
    };

    private static final Mapping DISABLED_MAPPING = Mapping.parse("{\"enabled\":false}");

    private final OperationSource source;

    /** No operation up to this number has an undecided field, unless the field limit was reached and then raised. */
    private long decidedSeqNo = -1;

    private boolean wasLimitReached;

    /** Saves a retried request from parsing the history again. The heap may not hold the lists of all shards. */
    private SoftReference<List<FieldProposal>> cachedRecordedFields = new SoftReference<>(null);

    public FieldScanner(OperationSource source) {
        this.source = source;
    }

    /**
     * Returns the proposals for the untyped values of {@code view}, and for the later operations up to {@code lastSeqNo}.
     *
     * @param view null if no operation is indexed
     */
    public synchronized List<FieldProposal> scanOperations(@Nullable SearchView view, long lastSeqNo)
            throws IOException {
        DynamicFieldsBuilder fields = new DynamicFieldsBuilder(source.getCatalog());
        if (wasLimitReached && !fields.isLimitReached()) {
            decidedSeqNo = -1;
        }
        wasLimitReached = fields.isLimitReached();
        OperationParser parser = createParser(source::getMapping, new TypeSelector(fields, true));
        long coveredSeqNo = Math.max(decidedSeqNo, lastSeqNo - MAX_OPERATION_COUNT);
        if (view != null) {
            view.runGuarded(() -> parseFirstUntypedValues(view, fields, parser));
            coveredSeqNo = Math.max(coveredSeqNo, view.getMaxSeqNo());
        }
        new OperationCursor(source, coveredSeqNo + 1, lastSeqNo).parseRemainingOperations(parser);
        List<FieldProposal> proposals = fields.getProposals();
        if (proposals.isEmpty()) {
            decidedSeqNo = Math.max(decidedSeqNo, lastSeqNo);
        }
        return proposals;
    }

    /**
     * Returns the type that release 0.1.0 gave to each dynamic path of this shard. That release recorded them in the commit
     * of the search index and, for the operations up to {@code compactedSeqNo}, in the {@code summary} of the history. The
     * later operations are parsed.
     */
    public synchronized List<FieldProposal> readRecordedFields(
            Path indexDirectory, byte[] summary, long compactedSeqNo, long lastSeqNo) {
        List<FieldProposal> recordedFields = cachedRecordedFields.get();
        if (recordedFields == null) {
            DynamicFieldsBuilder fields = new DynamicFieldsBuilder(source.getCatalog());
            if (summary.length > 0) {
                addRecordedFields(new WireReader(summary), fields);
            }
            long coveredSeqNo = Math.max(compactedSeqNo, addCommittedFields(indexDirectory, fields));
            int mappingCount = source.getReleaseMappingCount();
            new OperationCursor(source, coveredSeqNo + 1, lastSeqNo)
                    .parseRemainingOperations(createParser(
                            version -> version < mappingCount ? source.getMapping(version) : DISABLED_MAPPING,
                            TypeSelector.ofFirstRelease(fields)));
            recordedFields = fields.getProposals().stream()
                    .filter(FieldProposal::isNewPath)
                    .toList();
            cachedRecordedFields = new SoftReference<>(recordedFields);
        }
        return recordedFields;
    }

    /** Returns the last operation that the commit covers, or -1 if there is no readable commit of release 0.1.0. */
    private static long addCommittedFields(Path indexDirectory, DynamicFieldsBuilder fields) {
        WireReader commit;
        try {
            commit = CommitFile.readVerifiedContent(new IndexDirectory(indexDirectory));
        } catch (IOException | CorruptDataException _) {
            // The commit only saves parsing the history.
            return -1;
        }
        if (commit == null || commit.readInt() != CommitFile.SHARD_FIELDS_FORMAT_VERSION) {
            return -1;
        }
        long maxSeqNo = commit.readLong();
        addRecordedFields(commit, fields);
        return maxSeqNo;
    }

    /** Reads a list of fields, each followed by the sequence number that introduced it. */
    private static void addRecordedFields(WireReader reader, DynamicFieldsBuilder fields) {
        for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
            fields.addRecordedField(FieldMapping.readFrom(reader));
            var _ = reader.readSignedVarLong();
        }
    }

    /** Values that were past the field limit, or were indexed without a quorum, precede all unindexed ones. */
    private void parseFirstUntypedValues(SearchView view, DynamicFieldsBuilder fields, OperationParser parser)
            throws IOException {
        for (IndexLeaf segment : view.getFields().unsettledSegments()) {
            if (fields.isLimitReached()) {
                return;
            }
            BitSet documents = PathDictionary.findFirstDocuments(segment, path -> !fields.hasDefinition(path));
            NumericDocValues seqNos = view.getSeqNos(segment);
            for (int document = documents.nextSetBit(0);
                    document >= 0 && !fields.isLimitReached();
                    document = documents.nextSetBit(document + 1)) {
                seqNos.advanceExact(document);
                new OperationCursor(source, seqNos.longValue(), seqNos.longValue()).parseRemainingOperations(parser);
            }
        }
    }

    private static OperationParser createParser(LongFunction<Mapping> mappings, TypeSelector types) {
        return new OperationParser(mappings, types, DISCARDING_SINK, _ -> {});
    }
}
