package io.seqstore.search.aggregation;

import com.carrotsearch.hppc.BitMixer;
import com.carrotsearch.hppc.LongHashSet;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.task.SearchTask;
import io.seqstore.search.value.DocumentBatch;
import io.seqstore.search.value.ValueColumn;
import io.seqstore.search.value.ValueSource;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.util.LongHeap;
import org.apache.lucene.util.NumericUtils;

/**
 * One bucket with a sample of the documents: for {@code sampler} the best-scoring ones of each shard, and for {@code random_sampler} each with a
 * probability.
 *
 * @param shardSize 0 for a random sample
 */
record SamplerAggregation(int shardSize, double probability, long seed, Aggregations children) implements Aggregation {
    private static final int MAX_SHARD_SIZE = 1_000_000;

    /** In the heap of its parent bucket, and in the set of the second pass. */
    private static final int BYTES_PER_SAMPLED_DOCUMENT = 48;

    static SamplerAggregation parseSampler(JsonFields fields, Aggregations children) {
        int shardSize = fields.getInt("shard_size", 100, 1);
        if (shardSize > MAX_SHARD_SIZE) {
            throw StoreException.ofIllegalArgument(
                    "[shard_size] of [sampler] exceeds the limit of [" + MAX_SHARD_SIZE + "]");
        }
        return new SamplerAggregation(shardSize, 1, 0, children);
    }

    static SamplerAggregation parseRandomSampler(JsonFields fields, Aggregations children, long defaultSeed) {
        fields.requireNode("probability");
        double probability = fields.getDouble("probability", 1);
        if (!(probability > 0 && probability <= 1)) {
            throw StoreException.ofIllegalArgument(
                    "[probability] must be above 0 and at most 1, but is [" + probability + "]");
        }
        fields.ignoreKeys("shard_seed");
        return new SamplerAggregation(0, probability, fields.getParsed("seed", defaultSeed, Long::parseLong), children);
    }

    /** Tests a document by its number in the shard. The result must be the same in each pass. */
    private interface Selection {
        boolean includesDocument(int parentBucket, int document);
    }

    @Override
    public Aggregator createAggregator(AggregationContext context, boolean topLevel) throws IOException {
        if (shardSize > 0) {
            return new TopScoreAggregator(context, topLevel);
        }
        // The sample depends on no other shard, and on nothing that differs between copies.
        long indexSalt = BitMixer.mix64(
                BitMixer.mix64(seed) + context.getShard().getIndex().indexId());
        long salt = BitMixer.mix64(indexSalt + context.shardNumber);
        long threshold = (long) (probability * (1L << 62));
        ValueColumn seqNos = new ValueColumn(ValueSource.ofSeqNos(context.getShard()));
        return new BucketAggregator(children, context, topLevel) {
            @Override
            void openSegment(LeafReaderContext segment) throws IOException {
                seqNos.openSegment(segment);
            }

            @Override
            void assignKeys(DocumentBatch batch) throws IOException {
                int valueCount = seqNos.readValues(batch);
                for (int index = 0; index < valueCount; index++) {
                    if (BitMixer.mix64(salt + seqNos.values[index]) >>> 2 < threshold) {
                        addDocument(batch, seqNos.positions[index], 0);
                    }
                }
            }

            @Override
            public AggregationResult buildResult(int parentBucket) throws IOException {
                return new Result(buildBucket(parentBucket, 0));
            }
        };
    }

    private Aggregator createSampleAggregator(AggregationContext context, boolean topLevel, Selection selection)
            throws IOException {
        return new BucketAggregator(children, context, topLevel) {
            private int documentBase;

            @Override
            void openSegment(LeafReaderContext segment) {
                documentBase = segment.docBase;
            }

            @Override
            void assignKeys(DocumentBatch batch) throws IOException {
                for (int position = 0; position < batch.count; position++) {
                    if (selection.includesDocument(batch.buckets[position], documentBase + batch.documents[position])) {
                        addDocument(batch, position, 0);
                    }
                }
            }

            @Override
            public AggregationResult buildResult(int parentBucket) throws IOException {
                return new Result(buildBucket(parentBucket, 0));
            }
        };
    }

    /** The first pass finds the best documents of each parent bucket, and the next ones aggregate them. */
    private final class TopScoreAggregator implements Aggregator {
        private final AggregationContext context;
        private final ScoreReader scores;

        /** The score in the upper half, and the complement of the document in the lower one. */
        private final BucketStates<LongHeap> bestDocuments;

        private final LongHashSet selectedPairs = new LongHashSet();
        private final Aggregator sample;
        private boolean hasSelection;
        private int documentBase;

        TopScoreAggregator(AggregationContext context, boolean topLevel) throws IOException {
            this.context = context;
            scores = new ScoreReader(context.getShard().createWeight(context.query, ScoreMode.COMPLETE));
            bestDocuments = new BucketStates<>(context, 128, () -> new LongHeap(1));
            sample = createSampleAggregator(
                    context,
                    topLevel,
                    (parentBucket, document) -> selectedPairs.contains((long) parentBucket << 32 | document));
            context.sliceConditions.add(() -> false);
        }

        @Override
        public void startSegment(LeafReaderContext segment) throws IOException {
            documentBase = segment.docBase;
            scores.openSegment(segment);
            if (hasSelection) {
                sample.startSegment(segment);
            }
        }

        @Override
        public void collectBatch(DocumentBatch batch) throws IOException {
            if (hasSelection) {
                sample.collectBatch(batch);
                return;
            }
            float[] batchScores = scores.readScores(batch);
            for (int position = 0; position < batch.count; position++) {
                long rank = (long) NumericUtils.floatToSortableInt(batchScores[position]) << 32
                        | Integer.toUnsignedLong(~(documentBase + batch.documents[position]));
                LongHeap heap = bestDocuments.getOrCreate(batch.buckets[position]);
                if (heap.size() < shardSize) {
                    context.reserveBytes(BYTES_PER_SAMPLED_DOCUMENT);
                    heap.push(rank);
                } else if (rank > heap.top()) {
                    heap.updateTop(rank);
                }
            }
        }

        @Override
        public boolean hasDeferredBuckets() {
            return true;
        }

        @Override
        public boolean startNextPass() throws IOException {
            if (hasSelection) {
                return sample.startNextPass();
            }
            for (int parentBucket = 0; parentBucket < bestDocuments.getBucketLimit(); parentBucket++) {
                LongHeap heap = bestDocuments.getOrEmpty(parentBucket);
                while (heap.size() > 0) {
                    selectedPairs.add((long) parentBucket << 32 | ~(int) heap.pop());
                }
            }
            hasSelection = true;
            return true;
        }

        @Override
        public AggregationResult buildResult(int parentBucket) throws IOException {
            return sample.buildResult(parentBucket);
        }
    }

    @Override
    public AggregationResult createResult() {
        return new Result(Bucket.createEmpty(children));
    }

    @Override
    public long estimateResultBytes() {
        return children.estimateBucketBytes();
    }

    private final class Result implements AggregationResult {
        private final Bucket bucket;

        Result(Bucket bucket) {
            this.bucket = bucket;
        }

        @Override
        public void writeTo(WireWriter writer) {
            bucket.writeTo(writer);
        }

        @Override
        public void mergeFrom(WireReader reader, SearchTask task) {
            bucket.mergeFrom(reader, task);
        }

        @Override
        public String getTypeName() {
            return shardSize == 0 ? "random_sampler" : "sampler";
        }

        @Override
        public double getOrderValue(List<String> path) {
            return bucket.getOrderValue(path);
        }

        /** As in Elasticsearch, {@code doc_count} is the size of the sample, and the counts and sums below it estimate those of all documents. */
        @Override
        public void renderFields(RenderContext context) throws IOException {
            if (shardSize == 0) {
                context.generator.writeNumberField("seed", seed);
                context.generator.writeNumberField("probability", probability);
            }
            context.generator.writeNumberField("doc_count", context.scaleCount(bucket.documentCount));
            double outerProbability = context.samplingProbability;
            context.samplingProbability *= probability;
            bucket.children.renderFields(context);
            context.samplingProbability = outerProbability;
        }
    }
}
