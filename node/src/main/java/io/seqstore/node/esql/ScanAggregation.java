package io.seqstore.node.esql;

import io.seqstore.common.FaultPoints;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.search.aggregation.Aggregation;
import io.seqstore.search.aggregation.AggregationContext;
import io.seqstore.search.aggregation.AggregationResult;
import io.seqstore.search.aggregation.Aggregator;
import io.seqstore.search.aggregation.RenderContext;
import io.seqstore.search.query.QueryContext;
import io.seqstore.search.query.SegmentMatches;
import io.seqstore.search.task.SearchTask;
import io.seqstore.search.value.DocumentBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Runs a plan's steps on the matches of each shard, as an aggregation of the search. */
record ScanAggregation(Plan plan) implements Aggregation {
    /** A segment with fewer matches than one in this many has its strings read from the sources. */
    private static final int SPARSE_MATCH_RATIO = 256;

    @Override
    public Aggregator createAggregator(AggregationContext context, boolean topLevel) throws IOException {
        return new Scan(context);
    }

    @Override
    public AggregationResult createResult() {
        return new Result();
    }

    private final class Scan implements Aggregator {
        private final QueryContext shard;
        private final Evaluation evaluation;
        private final Collector collector;
        private final Consumer<Page> steps;
        private final DocumentReader reader;
        private final @Nullable SegmentShortcut shortcut;

        /** Not null if the first sort key is a field, by which rows can be dropped before any step. */
        private final Step.@Nullable SortKey fieldKey;

        /** Logs arrive in the order of their times, so a descending sort reads them last to first. */
        private final List<SegmentMatches> deferredSegments = new ArrayList<>();

        Scan(AggregationContext context) throws IOException {
            shard = context.getShard();
            evaluation = new Evaluation(shard.getTask(), shard::reserveBytes);
            collector = plan.createCollector(plan.mergedStepIndex, evaluation);
            steps = plan.connectSteps(0, collector);
            reader = new DocumentReader(plan.listRequiredVariables(0), shard, context.getDocumentLoader(), evaluation);
            shortcut = !FaultPoints.allowsShortcuts()
                    ? null
                    : plan.mergedStepIndex == 0
                            ? BoundsReader.createIfApplicable(plan, shard, evaluation)
                            : KeyCounter.createIfApplicable(plan, context);
            fieldKey = FaultPoints.allowsShortcuts()
                            && plan.steps.get(plan.mergedStepIndex) instanceof Step.Limit limit
                            && !limit.keys().isEmpty()
                            && Variable.findField(limit.listInputs().getFirst()) != null
                    ? limit.keys().getFirst()
                    : null;
        }

        @Override
        public void startSegment(LeafReaderContext segment) {}

        @Override
        public void collectSegment(SegmentMatches matches) throws IOException {
            if (fieldKey != null
                    && fieldKey.isDescending()
                    && fieldKey.expression().type().isDate()) {
                shard.reserveBytes(matches.getSegment().reader().maxDoc() / Byte.SIZE);
                deferredSegments.add(matches);
            } else if (shortcut == null || !shortcut.tryCollectSegment(matches, (GroupCollector) collector)) {
                scanSegment(matches, false);
            }
        }

        private void scanSegment(SegmentMatches matches, boolean isReversed) throws IOException {
            if (collector.isComplete() || matches.getKnownCount() == 0) {
                return;
            }
            int documentCount = matches.getSegment().reader().maxDoc();
            boolean readsFewRows = collector instanceof RowCollector
                    && plan.mergedStepIndex == 0
                    && fieldKey != null
                    && fieldKey.expression().type().isEncoded();
            reader.openSegment(
                    matches.getSegment(), readsFewRows || matches.getKnownCount() < documentCount / SPARSE_MATCH_RATIO);
            if (collector instanceof GroupCollector groups
                    && plan.steps.subList(0, plan.mergedStepIndex).stream().noneMatch(Step.Filter.class::isInstance)) {
                addKeysInOrder(matches, groups);
            }
            if (isReversed) {
                matches.forEachBatchInReverse(0, documentCount, this::collectBatch);
            } else {
                matches.forEachBatch(this::collectBatch);
            }
            reader.closeSegment();
        }

        /** Adds the terms of each key with many, which would otherwise be read in the order of their documents. */
        private void addKeysInOrder(SegmentMatches matches, GroupCollector groups) throws IOException {
            List<Variable> keys = ((Step.Stats) plan.steps.get(plan.mergedStepIndex)).keys();
            for (Step step : plan.steps.subList(0, plan.mergedStepIndex)) {
                if (step instanceof Step.Expansion key
                        && keys.contains(key.output())
                        && key.input() instanceof Variable input
                        && input.field != null
                        && !input.type().isEncoded()
                        && matches.getKnownCount() > KeyCounter.MAX_TERM_COUNT) {
                    TermDictionary terms = reader.findDictionary(input);
                    if (terms != null && terms.getOrdinalCount() > KeyCounter.MAX_TERM_COUNT) {
                        FixedBitSet ordinals = terms.createOrdinalSet();
                        matches.forEachBatch(batch -> evaluation.runPage(() -> {
                            for (long ordinal : createPage(batch).getBlock(input).numbers) {
                                ordinals.set((int) ordinal);
                            }
                        }));
                        ((KeyTable.Strings) groups.table.keyTables.get(keys.indexOf(key.output())))
                                .addTerms(terms, ordinals);
                    }
                }
            }
        }

        private Page createPage(DocumentBatch batch) {
            return new Page(evaluation, new Page.Documents(reader, Arrays.copyOf(batch.documents, batch.count)));
        }

        @Override
        public void collectBatch(DocumentBatch batch) {
            evaluation.runPage(() -> {
                Page page = createPage(batch);
                steps.accept(
                        fieldKey != null && collector instanceof RowCollector rows ? rows.removeLateRows(page) : page);
            });
        }

        @Override
        public AggregationResult buildResult(int parentBucket) throws IOException {
            for (SegmentMatches matches : deferredSegments.reversed()) {
                scanSegment(matches, true);
            }
            if (shortcut != null) {
                shortcut.finishCollection((GroupCollector) collector);
            }
            Result result = new Result();
            result.state = new State(evaluation, collector);
            return result;
        }
    }

    record State(Evaluation evaluation, Collector collector) {}

    final class Result implements AggregationResult {
        /** Null until a shard has contributed. */
        private @Nullable State state;

        State getState(SearchTask task) {
            if (state == null) {
                Evaluation evaluation = new Evaluation(task);
                state = new State(evaluation, plan.createCollector(plan.mergedStepIndex, evaluation));
            }
            return state;
        }

        @Override
        public void writeTo(WireWriter writer) {
            writer.writeBoolean(state != null);
            if (state != null) {
                state.evaluation.writeWarnings(writer);
                state.collector.writeTo(writer);
            }
        }

        @Override
        public void mergeFrom(WireReader reader, SearchTask task) {
            if (reader.readBoolean()) {
                getState(task).evaluation.mergeWarnings(reader);
                getState(task).collector.mergeFrom(reader);
            }
        }

        @Override
        public String getTypeName() {
            return Plan.BODY_KEY;
        }

        @Override
        public void renderFields(RenderContext context) {
            throw new UnsupportedOperationException("the result of a query is a table, not an aggregation");
        }
    }
}
