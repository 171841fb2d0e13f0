package io.seqstore.search.execution;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import io.seqstore.search.index.FieldScanner;
import io.seqstore.search.index.IndexResources;
import io.seqstore.search.index.MemoryOperationSource;
import io.seqstore.search.index.SearchView;
import io.seqstore.search.index.ShardIndex;
import io.seqstore.search.index.ViewFields;
import io.seqstore.search.mapping.DynamicField;
import io.seqstore.search.mapping.FieldMapping;
import io.seqstore.search.mapping.MappedFields;
import io.seqstore.search.mapping.Mapping;
import io.seqstore.search.mapping.MappingUpdates;
import io.seqstore.search.mapping.ObjectMode;
import io.seqstore.search.task.SearchTask;
import io.seqstore.search.value.FieldTypes;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Mixes writes, mapping updates, limit changes, losses of the quorum, merges and restarts. The copies index at different
 * times, so a write can be undecided when the mapping changes. Each copy must agree with a rebuilt one and with a model.
 * {@code -Dmapping.seeds} runs more seeds.
 */
class RandomMappingChangeTest {
    private static final int STEP_COUNT = 30;
    private static final int COPY_COUNT = 2;
    private static final int MAX_REINDEXING_COUNT = 200;
    private static final String FIRST_MAPPING = "{\"properties\":{\"all\":{\"type\":\"text\"}}}";
    private static final List<String> PATHS = List.of(
            "code",
            "user",
            "error",
            "error.code",
            "error.kind",
            "labels",
            "labels.app",
            "labels.zone",
            "payload.token");
    private static final List<String> TEMPLATES = List.of(
            "{'labels':{'path_match':'labels','mapping':{'type':'flattened'}}}",
            "{'payload':{'path_match':'payload','mapping':{'enabled':false}}}",
            "{'error':{'path_match':'error','mapping':{'dynamic':false,'properties':{'kind':{'type':'keyword'}}}}}",
            "{'strings':{'match_mapping_type':'string','mapping':{'type':'keyword'}}}");

    /** Never removed, because a search cannot foresee the copy_to of a type that an earlier mapping will decide. */
    private static final String COPYING_TEMPLATE =
            "{'user':{'path_match':'user','mapping':{'type':'keyword','copy_to':'all'}}}";

    private static final List<String> DEFINITIONS = List.of(
            "{'type':'keyword'}",
            "{'type':'long'}",
            "{'type':'text'}",
            "{'type':'flattened'}",
            "{'type':'keyword','null_value':'none'}",
            "{'type':'keyword','copy_to':'all'}",
            "{'type':'object','dynamic':false}");

    /**
     * A document with one value, which no other document has.
     *
     * @param isIndexed null if the order of concurrent changes decides it
     */
    private record Value(
            String path, String token, @Nullable Boolean isIndexed) {}

    private final List<String> steps = new ArrayList<>();
    private final Map<String, Value> valuesById = new TreeMap<>();
    private final Map<String, Boolean> hasNullValueById = new HashMap<>();
    private final List<ShardIndex> copies = new ArrayList<>();
    private final MemoryOperationSource history = new MemoryOperationSource(FIRST_MAPPING);
    private final MemoryOperationSource otherShard = new MemoryOperationSource(FIRST_MAPPING);
    private Mapping mapping = history.getMapping(0);
    private Random random;
    private boolean hasCopyingTemplate;

    @TempDir
    Path directory;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("mapping.seeds", 500));
    }

    @AfterEach
    void closeCopies() throws IOException {
        for (ShardIndex copy : copies) {
            copy.close();
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void findsEachValueAlikeOnEveryCopy(long seed) throws IOException {
        runSteps(seed, /* restatesMapping= */ false);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void findsEachValueAfterTheMappingIsSentBack(long seed) throws IOException {
        runSteps(seed, /* restatesMapping= */ true);
    }

    private void runSteps(long seed, boolean restatesMapping) throws IOException {
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        hasCopyingTemplate = random.nextInt(4) == 0;
        for (int number = 0; number < COPY_COUNT; number++) {
            copies.add(openCopy("copy-" + number));
        }
        changeLimit();
        updateMapping(createTemplateUpdate());
        for (int step = 0; step < STEP_COUNT; step++) {
            int copyNumber = random.nextInt(COPY_COUNT);
            switch (random.nextInt(restatesMapping ? 21 : 19)) {
                case 0, 1, 2 -> updateMapping(createUpdate());
                case 3, 12 -> changeLimit();
                case 4 -> changeQuorum(random.nextBoolean());
                case 5, 6 -> refreshCopy(copyNumber);
                case 7 -> restartCopy(copyNumber);
                case 8 -> mergeCopy(copyNumber);
                case 9 -> verifyCopies();
                case 10 -> writeToOtherShard();
                case 11 -> decideFieldsOfOtherShard();
                case 13 -> {
                    if (restatesMapping) {
                        restateMapping();
                    } else {
                        writeValue();
                    }
                }
                default -> writeValue();
            }
        }
        verifyCopies();
    }

    /** Sends {@code _mapping} back, which must not stop the indexing of any kind of value that the index has. */
    private void restateMapping() throws IOException {
        Map<String, Value> indexedValues = new TreeMap<>(valuesById);
        indexedValues.values().removeIf(value -> !Objects.equals(predictIndexing(value.path, value.token), true));
        updateMapping(history.getCatalog().toMappingJson().toString());
        indexedValues.forEach((id, value) -> {
            writeValue(id, value.path, value.token);
            valuesById.put(id, new Value(value.path, value.token, true));
        });
    }

    private void writeValue() {
        writeValue("id-" + random.nextInt(12), selectOne(PATHS), createToken());
    }

    private void writeValue(String id, String path, String token) {
        String source = createSource(path, token);
        steps.add("write " + id + " " + source);
        history.appendOperation(id, source.replace('\'', '"'));
        FieldMapping field = mapping.getField(path);
        hasNullValueById.put(
                id,
                token.equals("null")
                        && field != null
                        && field.getNullValue() != null
                        && mapping.getObjectMode(path) != ObjectMode.DISABLED);
        valuesById.put(id, new Value(path, token, predictIndexing(path, token)));
    }

    private void writeToOtherShard() {
        String source = createSource(selectOne(PATHS), createToken());
        steps.add("write to the other shard " + source);
        otherShard.appendOperation("id-" + steps.size(), source.replace('\'', '"'));
    }

    private void decideFieldsOfOtherShard() throws IOException {
        steps.add("scan the other shard");
        otherShard.setDynamicFields(history.getCatalog().getDynamicFields());
        history.decideFields(new FieldScanner(otherShard).scanOperations(null, otherShard.getMaxSeqNo()));
    }

    private String createToken() {
        String number = Integer.toString(1000 + steps.size());
        return selectOne(List.of(number, "w" + number, "w" + number, "null"));
    }

    private String createSource(String path, String token) {
        String source = token.startsWith("w") ? "'" + token + "'" : token;
        for (String name : random.nextBoolean()
                ? List.of(path)
                : List.of(path.split("\\.")).reversed()) {
            source = "{'" + name + "':" + source + "}";
        }
        return source;
    }

    /** The rules of docs/search-index.md, for the mapping at the time of the write. */
    private @Nullable Boolean predictIndexing(String path, String token) {
        FieldMapping field = mapping.getField(path);
        ObjectMode mode = mapping.getObjectMode(path);
        if (token.equals("null")) {
            return null;
        }
        if (mode == ObjectMode.DISABLED) {
            return false;
        }
        if (mapping.acceptsScalars(path)) {
            return true;
        }
        if (field != null) {
            return !field.typeName().equals("long") || !token.startsWith("w");
        }
        if (mode == ObjectMode.STATIC) {
            assertThat(findDefinition(path).has("type") && !mapping.isObject(path))
                    .as("_mapping lists %s, whose values are not indexed, after %s", path, describeSteps())
                    .isFalse();
            return false;
        }
        if (mapping.isDefined(path)) {
            return mode == ObjectMode.FLATTENED;
        }
        return true;
    }

    private JsonNode findDefinition(String path) {
        return history.getCatalog().toMappingJson().at("/properties/" + path.replace(".", "/properties/"));
    }

    private String createUpdate() {
        return switch (random.nextInt(6)) {
            case 0 -> createTemplateUpdate();
            case 1 -> "{'dynamic':" + (random.nextInt(3) > 0) + "}";
            default -> "{'properties':{'%s':%s}}".formatted(selectOne(PATHS), selectOne(DEFINITIONS));
        };
    }

    private String createTemplateUpdate() {
        return "{'dynamic_templates':"
                + Stream.concat(
                                Stream.of(COPYING_TEMPLATE).filter(_ -> hasCopyingTemplate),
                                TEMPLATES.stream().filter(_ -> random.nextBoolean()))
                        .toList()
                + "}";
    }

    private void updateMapping(String update) throws IOException {
        try {
            mapping = MappingUpdates.applyUpdate(
                    mapping, history.getCatalog().getDynamicFields().listVariants(), parseJson(update));
        } catch (StoreException e) {
            assertThat(e.getStatus()).isEqualTo(400);
            return;
        }
        steps.add("mapping " + update);
        history.addMapping(mapping);
        otherShard.addMapping(mapping);
    }

    private void changeLimit() {
        int fieldCount = history.getCatalog().getDynamicFields().getFields().size();
        int limit = selectOne(List.of(0, 1, fieldCount, fieldCount + 1, fieldCount + 1, 1000));
        steps.add("limit " + limit);
        history.setFieldLimit(limit);
        otherShard.setFieldLimit(limit);
    }

    private void changeQuorum(boolean isAvailable) {
        steps.add("quorum " + isAvailable);
        history.setQuorum(isAvailable);
    }

    private void refreshCopy(int number) throws IOException {
        steps.add("refresh " + number);
        copies.get(number).indexOperations(history.getMaxSeqNo());
    }

    private void mergeCopy(int number) throws IOException {
        steps.add("merge " + number);
        copies.get(number).getMerger().forceMerge();
    }

    private void restartCopy(int number) throws IOException {
        boolean commits = random.nextBoolean();
        steps.add("restart " + number + " commits=" + commits);
        if (commits) {
            copies.get(number).commit();
        }
        copies.get(number).close();
        copies.set(number, openCopy("copy-" + number));
    }

    private void verifyCopies() throws IOException {
        steps.add("verify");
        history.setQuorum(true);
        try (ShardIndex rebuilt = openCopy("rebuilt-" + steps.size())) {
            List<ShardIndex> allCopies = new ArrayList<>(copies);
            allCopies.add(rebuilt);
            List<DynamicField> fields;
            do {
                fields = history.getCatalog().getDynamicFields().getFields();
                for (ShardIndex copy : allCopies) {
                    settleCopy(copy);
                }
            } while (!fields.equals(history.getCatalog().getDynamicFields().getFields()));

            Map<String, Long> expected = runQueries(rebuilt);
            for (ShardIndex copy : copies) {
                Map<String, Long> counts = runQueries(copy);
                assertThat(counts).hasSameSizeAs(expected);
                assertThat(listDifferences(counts, expected))
                        .as("copy %d after %s", copies.indexOf(copy), describeSteps())
                        .isEmpty();
            }
            verifyModel(expected);
        }
    }

    private boolean needsReindexing(ShardIndex copy) {
        return copy.hasUnsettledDocuments() && history.canDecideFields();
    }

    /** A query that is answered while segments await reindexing must not omit a value. */
    private void settleCopy(ShardIndex copy) throws IOException {
        copy.indexOperations(history.getMaxSeqNo());
        copy.acquireView().close();
        if (!needsReindexing(copy)) {
            return;
        }
        Map<String, Long> earlyCounts = runQueries(copy);
        for (int count = 0; needsReindexing(copy); count++) {
            assertThat(count).as("reindexing after %s", describeSteps()).isLessThan(MAX_REINDEXING_COUNT);
            copy.reindexDocuments();
        }
        Map<String, Long> counts = runQueries(copy);
        earlyCounts.keySet().removeIf(query -> earlyCounts.get(query) > counts.get(query));
        assertThat(listDifferences(earlyCounts, counts))
                .as("answers before the reindexing, after %s", describeSteps())
                .isEmpty();
    }

    private static List<String> listDifferences(Map<String, Long> counts, Map<String, Long> expected) {
        return counts.keySet().stream()
                .filter(query -> !counts.get(query).equals(expected.get(query)))
                .map(query -> "%s: %d, expected %d".formatted(query, counts.get(query), expected.get(query)))
                .toList();
    }

    private void verifyModel(Map<String, Long> counts) {
        valuesById.values().stream()
                // A template's object also applies to an earlier value that had no type when the object was decided.
                .filter(value -> value.isIndexed != null && !(value.isIndexed && hasExcludingTemplate(value.path)))
                .forEach(value -> assertThat(counts.get(createMatchQuery(value.path, value.token)))
                        .as("%s after %s", value, describeSteps())
                        .isEqualTo(value.isIndexed ? 1 : 0));
        MappedFields catalog = history.getCatalog();
        for (String path : PATHS) {
            long nullCount = valuesById.keySet().stream()
                    .filter(id ->
                            hasNullValueById.get(id) && valuesById.get(id).path.equals(path))
                    .count();
            assertThat(counts.get(createMatchQuery(path, "none")))
                    .as("null values of %s after %s", path, describeSteps())
                    .isGreaterThanOrEqualTo(nullCount);
            if (path.contains(".")
                    && catalog.getDynamicFields().findField(path) != null
                    && mapping.findEnclosingField(path) == null
                    && mapping.getObjectMode(path) == ObjectMode.DYNAMIC) {
                assertThat(findDefinition(path))
                        .as("_mapping of %s after %s", path, describeSteps())
                        .isNotEmpty();
            }
        }
    }

    private boolean hasExcludingTemplate(String path) {
        String parent = path.split("\\.", -1)[0];
        return List.of("error", "payload").contains(parent)
                && steps.stream().anyMatch(step -> step.contains("'path_match':'" + parent + "'"));
    }

    /** Omits the queries that get status 503. */
    private Map<String, Long> runQueries(ShardIndex copy) throws IOException {
        List<String> queries = new ArrayList<>(List.of("{'exists':{'field':'_ignored'}}"));
        for (String path : PATHS) {
            queries.add("{'exists':{'field':'" + path + "'}}");
            queries.add(createMatchQuery(path, "none"));
        }
        for (Value value : valuesById.values()) {
            for (String field :
                    List.of(value.path, value.path + ".keyword", Mapping.getParentPath(value.path), "all")) {
                if (!field.isEmpty()) {
                    queries.add(createMatchQuery(field, value.token));
                }
            }
        }
        Map<String, Long> counts = new LinkedHashMap<>();
        try (SearchView view = copy.acquireView()) {
            for (String query : queries) {
                try {
                    counts.put(query, countMatches(view, query));
                } catch (StoreException e) {
                    assertThat(e.getType())
                            .as("%s after %s", e, describeSteps())
                            .isEqualTo(ViewFields.UNDECIDED_ERROR_TYPE);
                }
            }
        }
        return counts;
    }

    private static String createMatchQuery(String field, String token) {
        return "{'match':{'%s':{'query':'%s','lenient':true}}}".formatted(field, token);
    }

    private static long countMatches(SearchView view, String query) throws IOException {
        try (SearchTask task =
                new SearchTask(new SearchTask.Budget(LocalSearchTestBase.BUDGET_BYTES), Duration.ofMinutes(1))) {
            QueryPhase phase = new QueryPhase(
                    SearchSource.parse(parseJson("{'size':0,'query':" + query + "}"), 0),
                    new SearchState(new FieldTypes(), null, Integer.MAX_VALUE),
                    task);
            new TestSlices(1)
                    .searchShard(phase, 0, view, LocalSearchTestBase.createIndexMetadata(Map.of()), _ -> List.of());
            return phase.getResult().getTotalHits();
        }
    }

    private ShardIndex openCopy(String name) throws IOException {
        return new ShardIndex(directory.resolve(name), history, new IndexResources(1 << 20, Runnable::run));
    }

    private <T> T selectOne(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private String describeSteps() {
        return String.join("\n  ", steps);
    }

    private static JsonNode parseJson(String json) throws IOException {
        return Json.MAPPER.readTree(json.replace('\'', '"'));
    }
}
