package io.seqstore.search.aggregation;

import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.IntIntHashMap;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.fetch.SourceValues;
import io.seqstore.search.fetch.StoredDocument;
import io.seqstore.search.index.SearchField;
import io.seqstore.search.index.SearchView;
import io.seqstore.search.index.segment.SourceTexts;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.mapping.FieldKind;
import io.seqstore.search.task.SearchTask;
import io.seqstore.search.value.DocumentBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.analysis.standard.StandardTokenizer;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/** {@code categorize_text}: groups the messages in the sources of the documents. Shards categorize apart, and their categories are merged by the same rule. */
final class CategorizeTextAggregation implements Aggregation {
    static final String TYPE = "categorize_text";

    private static final Comparator<Entry> ORDER = Comparator.<Entry>comparingLong(entry -> -entry.bucket.documentCount)
            .thenComparing(entry -> String.join(" ", entry.category.commonTokens));

    private final String field;
    private final int threshold;
    private final int size;
    private final int shardSize;
    private final int minDocumentCount;
    private final CategoryTokenizer tokenizer;
    private final Aggregations children;

    CategorizeTextAggregation(JsonFields fields, Aggregations children) {
        this.children = children;
        field = fields.requireString("field");
        threshold = fields.getInt("similarity_threshold", 70, 1);
        if (threshold > 100) {
            throw StoreException.ofIllegalArgument(
                    "[similarity_threshold] must be at most 100, but is [" + threshold + "]");
        }
        size = fields.getInt("size", 10, 1);
        shardSize = Math.max(size, fields.getInt("shard_size", (int) Math.max(256, size * 1.5 + 10), 1));
        minDocumentCount = TermsAggregation.parseMinDocumentCount(fields, 0);
        tokenizer = new CategoryTokenizer(fields);
        fields.ignoreKeys("max_unique_tokens", "max_matched_tokens");
    }

    @Override
    public Aggregator createAggregator(AggregationContext context, boolean topLevel) throws IOException {
        // Each slice would form its own categories.
        context.sliceConditions.add(() -> false);
        return new CategoryAggregator(context, topLevel);
    }

    /** All parent buckets share the categories. A later pass finds the category that the first gave each document. */
    private final class CategoryAggregator extends BucketAggregator {
        private final SearchView view;
        private final @Nullable SourceValues values;
        private final StandardTokenizer standardTokenizer = new StandardTokenizer();
        private final Categories categories = new Categories(threshold);
        private final IntIntHashMap maxLengths = new IntIntHashMap();

        /** By document of the shard. Null if no document can come twice in different batches. */
        private final @Nullable IntIntHashMap assignedKeys;

        private @Nullable LeafReaderContext segment;
        private @Nullable SourceTexts column;

        CategoryAggregator(AggregationContext context, boolean topLevel) throws IOException {
            super(CategorizeTextAggregation.this.children, context, topLevel);
            view = context.getShard().getView();
            SearchField mapped = view.getFieldVariants(field).stream()
                    .filter(variant -> variant.getKind() == FieldKind.TEXT || variant.getKind() == FieldKind.KEYWORD)
                    .findFirst()
                    .orElse(null);
            if (mapped == null && view.getField(field) != null) {
                throw StoreException.ofIllegalArgument(
                        "[" + TYPE + "] requires a text or keyword field, but [" + field + "] is none");
            }
            values = mapped == null ? null : new SourceValues(mapped, view.getFields());
            assignedKeys = isCountOnly() ? null : new IntIntHashMap();
        }

        @Override
        void openSegment(LeafReaderContext newSegment) {
            segment = newSegment;
        }

        @Override
        void assignKeys(DocumentBatch batch) throws IOException {
            if (values == null) {
                return;
            }
            LeafReaderContext leaf = requireNonNull(segment);
            IntIntHashMap keys = assignedKeys != null ? assignedKeys : new IntIntHashMap(batch.count);
            int[] documents = Arrays.stream(batch.documents, 0, batch.count)
                    .filter(document -> keys.putIfAbsent(leaf.docBase + document, NO_KEY))
                    .sorted()
                    .toArray();
            context.reserveBytes(assignedKeys == null ? 0 : 24L * documents.length);
            long[] seqNos = new long[documents.length];
            view.getSeqNos(leaf.reader()).longValues(documents.length, documents, seqNos, -1);
            forEachMessage(
                    values,
                    seqNos,
                    (message, index) -> keys.put(leaf.docBase + documents[index], categorizeMessage(message)));
            for (int position = 0; position < batch.count; position++) {
                int key = keys.get(leaf.docBase + batch.documents[position]);
                if (key != NO_KEY) {
                    addDocument(batch, position, key);
                }
            }
        }

        /** Passes the first value of each document that has one, with its index in the ascending {@code seqNos}. */
        private void forEachMessage(SourceValues reader, long[] seqNos, ObjIntConsumer<String> consumer)
                throws IOException {
            BitSet readIndices = new BitSet();
            column = column != null ? column : reader.openColumn();
            if (column != null) {
                column.forEachText(seqNos, (message, index) -> {
                    if (!readIndices.get(index)) {
                        readIndices.set(index);
                        consumer.accept(message, index);
                    }
                });
            }
            // Only loading a document tells whether it lacks the field, or the history lacks the document.
            int[] indices = IntStream.range(0, seqNos.length)
                    .filter(index -> !readIndices.get(index))
                    .toArray();
            long[] unreadSeqNos =
                    Arrays.stream(indices).mapToLong(index -> seqNos[index]).toArray();
            for (int next = 0; next < indices.length; ) {
                context.getShard().getTask().checkActive();
                for (StoredDocument stored :
                        StoredDocument.loadChunk(context.documentLoader, unreadSeqNos, next, indices.length)) {
                    String message = reader.findFirstText(stored.source(), context.getShard());
                    if (message != null) {
                        consumer.accept(message, indices[next]);
                    }
                    next++;
                }
            }
        }

        private int categorizeMessage(String message) {
            context.getShard().getTask().checkActive();
            List<String> tokens = tokenizer.listTokens(message, standardTokenizer);
            if (tokens.isEmpty()) {
                return NO_KEY;
            }
            int key = categories.addSequence(tokens, tokens.size(), context::reserveBytes);
            maxLengths.put(key, Math.max(maxLengths.get(key), message.length()));
            return key;
        }

        @Override
        public AggregationResult buildResult(int parentBucket) throws IOException {
            int[] keys = Arrays.stream(getKeys(parentBucket))
                    .boxed()
                    .sorted(Comparator.comparingLong(key -> -getDocumentCount(parentBucket, key)))
                    .limit(shardSize)
                    .mapToInt(Integer::intValue)
                    .toArray();
            Result result = new Result();
            for (int key : keys) {
                result.entries.add(
                        new Entry(categories.getCategory(key), buildBucket(parentBucket, key), maxLengths.get(key)));
            }
            return result;
        }
    }

    @Override
    public AggregationResult createResult() {
        return new Result();
    }

    private record Entry(Categories.Category category, Bucket bucket, int maxLength) {}

    /** A result is either built by a shard or merged from others. In a merged one, an entry has the number of its category. */
    private final class Result implements AggregationResult {
        private final Categories categories = new Categories(threshold);
        private final List<Entry> entries = new ArrayList<>();

        @Override
        public void writeTo(WireWriter writer) {
            writer.writeCollection(
                    entries.stream().sorted(ORDER).limit(shardSize).toList(),
                    (entry, output) -> entry.bucket.writeTo(output.writeCollection(
                                    entry.category.commonTokens, (token, tokens) -> tokens.writeString(token))
                            .writeVarInt(entry.category.maxTokenCount)
                            .writeVarInt(entry.maxLength)));
        }

        @Override
        public void mergeFrom(WireReader reader, SearchTask task) {
            for (int remainingCount = reader.readVarInt(); remainingCount > 0; remainingCount--) {
                task.checkActive();
                int number = categories.addSequence(
                        reader.readList(WireReader::readString), reader.readVarInt(), task::reserveBytes);
                if (number == entries.size()) {
                    task.reserveBytes(children.estimateBucketBytes());
                    entries.add(new Entry(categories.getCategory(number), Bucket.createEmpty(children), 0));
                }
                Entry entry = entries.get(number);
                entries.set(
                        number,
                        new Entry(entry.category, entry.bucket, Math.max(entry.maxLength, reader.readVarInt())));
                entry.bucket.mergeFrom(reader, task);
            }
        }

        @Override
        public String getTypeName() {
            return TYPE;
        }

        @Override
        public void renderFields(RenderContext context) throws IOException {
            context.startBuckets(false);
            for (Entry entry : entries.stream()
                    .filter(candidate -> candidate.bucket.documentCount >= minDocumentCount)
                    .sorted(ORDER)
                    .limit(size)
                    .toList()) {
                List<String> tokens = entry.category.commonTokens;
                context.startBucket("");
                context.generator.writeStringField("key", String.join(" ", tokens));
                context.generator.writeStringField(
                        "regex",
                        tokens.stream()
                                .map(token -> token.replace(".", "\\.").replace("*", "\\*"))
                                .collect(Collectors.joining(".*?", ".*?", ".*?")));
                context.generator.writeNumberField("max_matching_length", entry.maxLength + entry.maxLength / 10);
                context.endBucket(entry.bucket);
            }
            context.endBuckets();
        }
    }
}
