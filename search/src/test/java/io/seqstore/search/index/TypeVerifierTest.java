package io.seqstore.search.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.CorruptDataException;
import io.seqstore.search.mapping.DynamicFields;
import io.seqstore.search.mapping.DynamicFieldsBuilder;
import io.seqstore.search.mapping.MappedFields;
import io.seqstore.search.mapping.Mapping;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TypeVerifierTest {
    private static final Mapping FLATTENING_TEMPLATE = Mapping.parse("""
            {"dynamic_templates":[{"objects":{"match_mapping_type":"object","mapping":{"type":"flattened"}}}]}""");

    private final MemoryOperationSource history = new MemoryOperationSource("{}");

    @TempDir
    Path directory;

    @Test
    void refusesAnUndecidedFieldAcrossMergesAndRestartsUntilItIsIndexedAgain() throws IOException {
        try (ShardIndex index = openIndex()) {
            index.indexOperations(history.appendOperation("first", "{\"known\":1}"));
            history.setQuorum(false);
            for (int number = 0; number < 20_000; number++) {
                history.appendOperation("id" + number % 15_000, "{\"known\":1,\"late\":\"7\"}");
            }
            index.indexOperations(history.getMaxSeqNo());
            index.getMerger().forceMerge();
            index.indexOperations(history.appendOperation("id0", null));
            index.commit();
        }
        try (ShardIndex index = openIndex()) {
            assertThat(countSevens(index, "known")).isZero();
            assertUndecided(index, "late");
            assertUndecided(index, "late.keyword");
            assertThat(index.hasUnsettledDocuments()).isTrue();

            decideField("late", "long");
            history.setQuorum(true);
            assertUndecided(index, "late");
            reindexSegments(index);

            assertThat(countSevens(index, "late")).isEqualTo(14_999);
        }
    }

    @Test
    void indexesEarlierValuesAgainWhenTheLimitIsRaisedOrTheFieldIsMapped() throws IOException {
        history.setFieldLimit(0);
        try (ShardIndex index = openIndex()) {
            index.indexOperations(history.appendOperation("first", "{\"mapped\":\"7\",\"raised\":7}"));
            assertThat(index.hasUnsettledDocuments()).isFalse();

            history.addMapping(Mapping.parse("{\"properties\":{\"mapped\":{\"type\":\"integer\"}}}"));
            assertUndecided(index, "mapped");
            reindexSegments(index);
            assertThat(countSevens(index, "mapped")).isOne();

            history.setFieldLimit(10);
            assertUndecided(index, "raised");
            reindexSegments(index);
            assertThat(history.getCatalog().getVariants("raised")).hasSize(1);
            assertThat(countSevens(index, "raised")).isOne();
        }
    }

    @Test
    void followsAnotherTypeAfterTheMetadataWasLost() throws IOException {
        try (ShardIndex index = openIndex()) {
            index.indexOperations(history.appendOperation("first", "{\"value\":\"7\"}"));
            index.acquireView().close();
            index.commit();

            history.setDynamicFields(DynamicFields.EMPTY);
            assertUndecided(index, "value");
        }
        decideField("value", "long");
        decideField("other", "long");
        try (ShardIndex index = openIndex()) {
            assertUndecided(index, "value");
            reindexSegments(index);

            assertThat(countSevens(index, "value")).isOne();
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"{\"enabled\":false}|0", "{\"dynamic\":false}|0", "{\"type\":\"nested\"}|0", "{\"dynamic\":true}|2"
            })
    void indexesUntypedValuesAgainWhenATemplateDefinesTheirParent(String definition, int expectedCount)
            throws IOException {
        Mapping mapping = Mapping.parse("""
                {"dynamic_templates":[{"t":{"path_match":"labels","match_mapping_type":"object","mapping":%s}}]}""".formatted(definition));
        String source = "{\"labels\":{\"inner\":{\"key\":7}}}";
        history.addMapping(mapping);
        history.setFieldLimit(0);
        try (ShardIndex index = openIndex()) {
            index.indexOperations(history.appendOperation("first", source));
            history.setFieldLimit(1);
            index.indexOperations(history.appendOperation("second", source));
            index.getMerger().forceMerge();

            assertUndecided(index, "labels.inner.key");
            reindexSegments(index);

            try (SearchView view = index.acquireView()) {
                int count = 0;
                for (SearchField variant : view.getFieldVariants("labels.inner.key")) {
                    count += view.getSearcher().count(variant.newLongRangeQuery(7, 7));
                }
                assertThat(count).isEqualTo(expectedCount);
            }
        }
    }

    @Test
    void refusesAKeyOfAnImportedFlattenedFieldThatTheCatalogLacks() throws IOException {
        history.addMapping(FLATTENING_TEMPLATE);
        try (ShardIndex index = openIndex()) {
            index.indexOperations(history.appendOperation("first", "{\"labels\":{\"key\":\"a\"}}"));
            index.acquireView().close();

            history.setDynamicFields(DynamicFields.EMPTY);

            assertUndecided(index, "labels.key");
        }
    }

    @Test
    void indexesUntypedValuesAgainWhenAnotherShardMakesTheirParentFlattened() throws IOException {
        history.addMapping(FLATTENING_TEMPLATE);
        history.setFieldLimit(0);
        try (ShardIndex index = openIndex()) {
            index.indexOperations(history.appendOperation("first", "{\"labels\":{\"key\":\"Two words\"}}"));

            history.setFieldLimit(1);
            decideField("labels", "flattened");

            assertUndecided(index, "labels");
            assertUndecided(index, "labels.key");
            reindexSegments(index);
            assertThat(countValues(index, "labels")).isOne();
            assertThat(countValues(index, "labels.key")).isOne();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10})
    void indexesEarlierValuesAsKeysOfALaterFlattenedField(int laterFieldLimit) throws IOException {
        String source = "{\"labels\":{\"key\":\"Two words\"}}";
        history.setFieldLimit(0);
        try (ShardIndex index = openIndex()) {
            index.indexOperations(history.appendOperation("first", source));
            history.addMapping(Mapping.parse("{\"properties\":{\"labels\":{\"type\":\"flattened\"}}}"));
            history.setFieldLimit(laterFieldLimit);
            index.indexOperations(history.appendOperation("second", source));

            index.acquireView().close();
            reindexSegments(index);

            assertThat(countValues(index, "labels")).isEqualTo(2);
            assertThat(countValues(index, "labels.key")).isEqualTo(2);
        }
    }

    @Test
    void refusesAnUndecidedFieldOfTheTailUntilItIsIndexedAgain() throws IOException {
        try (ShardIndex index = openIndex()) {
            index.appendOperations(history.appendOperation("first", "{\"known\":7}"));
            history.setQuorum(false);
            index.appendOperations(history.appendOperation("second", "{\"late\":\"7\"}"));
            index.appendOperations(history.appendOperation("third", "{\"known\":7}"));
            assertThat(countSevens(index, "known")).isEqualTo(2);
            assertUndecided(index, "late");

            decideField("late", "long");
            history.setQuorum(true);
            assertUndecided(index, "late");
            reindexSegments(index);

            assertThat(countSevens(index, "late")).isOne();
            assertThat(index.getSealedSeqNo()).isEqualTo(-1);
        }
    }

    /** A point in time is opened once the index reports no unsettled document. */
    @Test
    void reportsAnUnsettledTailAfterTheSegmentsAloneAreVerified() throws IOException {
        history.setFieldLimit(0);
        try (ShardIndex index = openIndex()) {
            index.indexOperations(history.appendOperation("sealed", "{}"));
            index.appendOperations(history.appendOperation("in-tail", "{\"raised\":7}"));
            history.setFieldLimit(10);
            assertUndecided(index, "raised");

            index.getMerger().reindexSegment();
            assertThat(index.hasUnsettledDocuments()).as("after reindexSegment").isTrue();
            index.commit();
            assertThat(index.hasUnsettledDocuments()).as("after commit").isTrue();

            reindexSegments(index);
            assertThat(countSevens(index, "raised")).isOne();
        }
    }

    @Test
    void indexesTheTailAgainWhenAnotherShardDecidesItsNewFieldFirst() throws IOException {
        try (ShardIndex index = openIndex()) {
            index.appendOperations(history.appendOperation("first", "{\"known\":7}"));
            history.setDecisionListener(() -> decideField("value", "long"));
            index.appendOperations(history.appendOperation("second", "{\"value\":\"7\"}"));

            assertThat(countSevens(index, "known")).isOne();
            assertThat(countSevens(index, "value")).isOne();
            assertThat(index.hasUnsettledDocuments()).isFalse();
        }
    }

    @Test
    void decidesTheFieldsOfTheTailAgainAfterTheMetadataLostThem() throws IOException {
        try (ShardIndex index = openIndex()) {
            index.appendOperations(history.appendOperation("first", "{\"value\":7}"));
            history.setDynamicFields(DynamicFields.EMPTY);
            index.appendOperations(history.appendOperation("second", "{\"other\":1}"));

            assertThat(countSevens(index, "value")).isOne();
        }
    }

    @Test
    void refusesAProposalThatALaterMappingContradicts() {
        DynamicFieldsBuilder shard = new DynamicFieldsBuilder(history.getCatalog());
        shard.proposeField(MappedFields.createField("value", "text"), 0);
        shard.proposeField(MappedFields.createField("labels.key", "text"), 0);
        history.addMapping(Mapping.parse("""
                {"properties":{"value":{"type":"long"},"labels":{"type":"flattened"}}}"""));

        history.decideFields(shard.getProposals());

        assertThat(history.getCatalog().getDynamicFields().getFields()).isEmpty();
    }

    @Test
    void followsAnotherTypeWhenTheLostOneReturnsAsAVariant() throws IOException {
        try (ShardIndex index = openIndex()) {
            index.indexOperations(history.appendOperation("first", "{\"value\":\"7\"}"));
            history.setDynamicFields(DynamicFields.EMPTY);
            index.indexOperations(history.appendOperation("second", "{\"value\":[1,\"none\"]}"));
            index.getMerger().forceMerge();
            assertUndecided(index, "value");
            reindexSegments(index);
            try (SearchView view = index.acquireView()) {
                List<SearchField> variants = view.getFieldVariants("value");
                assertThat(view.getSearcher().count(variants.getFirst().newLongRangeQuery(7, 7)))
                        .isOne();
                assertThat(view.getSearcher().count(variants.getLast().newExistsQuery()))
                        .isOne();
            }
        }
    }

    @Test
    void verifiesASegmentThatItBuiltForAnotherCopy() throws IOException {
        history.appendOperation("first", "{\"value\":7}");
        try (ShardIndex index = openIndex()) {
            SegmentFile built = index.getSharing()
                    .buildRange(new RangeRequest(0, 0))
                    .files()
                    .getFirst();
            SegmentListing listing =
                    new SegmentListing(0, 0, -1, false, 1000, List.of(new SegmentListing.Entry(built, null)));
            var _ = index.getSharing().importSegments(listing, (file, _) -> {
                throw new AssertionError("fetched " + file + ", which this copy has built");
            });
            assertThat(index.getSealedSeqNo()).isZero();
            assertUndecided(index, "value");
        }
    }

    @Test
    void acceptsTheEarlierValuesOfAPathThatBecameAnAlias() throws IOException {
        history.appendOperation("first", "{\"old\":7}");
        history.addMapping(Mapping.parse("""
                {"properties":{"old":{"type":"alias","path":"new"},"new":{"type":"long"}}}"""));
        try (ShardIndex index = openIndex()) {
            index.indexOperations(history.getMaxSeqNo());
            index.indexOperations(history.appendOperation("second", "{\"new\":7}"));
            index.getMerger().forceMerge();
            index.acquireView().close();
            assertThat(index.hasUnsettledDocuments()).isFalse();
        }
    }

    @Test
    void reportsAnUnreadableCommitAsCorruption() throws IOException {
        Files.createDirectory(directory.resolve(CommitFile.NAME)); // It can be opened, but not read.
        assertThatThrownBy(this::openIndex).isInstanceOf(CorruptDataException.class);
    }

    private ShardIndex openIndex() throws IOException {
        return new ShardIndex(directory, history, new IndexResources(1 << 20, Runnable::run));
    }

    /** Acts as another shard of the index. */
    private void decideField(String path, String typeName) {
        DynamicFieldsBuilder fields = new DynamicFieldsBuilder(history.getCatalog());
        fields.proposeField(MappedFields.createField(path, typeName), 0);
        history.setDynamicFields(fields.build());
    }

    private static void reindexSegments(ShardIndex index) throws IOException {
        assertThat(index.hasUnsettledDocuments()).isTrue();
        while (index.hasUnsettledDocuments()) {
            index.reindexDocuments();
        }
    }

    private static void assertUndecided(ShardIndex index, String name) {
        try (SearchView view = index.acquireView()) {
            assertThatThrownBy(() -> view.getField(name)).hasMessageContaining("not yet indexed under a type");
            assertThatThrownBy(() -> view.getFields().expandPattern("*")).hasMessageContaining("not yet indexed");
        }
    }

    private static int countValues(ShardIndex index, String name) throws IOException {
        try (SearchView view = index.acquireView()) {
            List<SearchField> variants = view.getFieldVariants(name);
            assertThat(variants).hasSize(1);
            return view.getSearcher().count(variants.getFirst().newExistsQuery());
        }
    }

    private static int countSevens(ShardIndex index, String name) throws IOException {
        try (SearchView view = index.acquireView()) {
            List<SearchField> variants = view.getFieldVariants(name);
            assertThat(variants).hasSize(1);
            return view.getSearcher().count(variants.getFirst().newLongRangeQuery(7, 7));
        }
    }
}
