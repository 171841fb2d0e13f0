package io.seqstore.search.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.search.index.TestIndex;
import io.seqstore.search.query.sort.Hit;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repeated patterns use cached matches, and must equal a full scan for any field, range and deletions. */
class RepeatedPatternTest extends LocalSearchTestBase {
    private static final String ALPHABET = "abcdefghijklmnopqrstuvwxyzABCD\u00e9";

    private final Random random = new Random(1);
    private final NavigableMap<Integer, List<String>> termsById = new TreeMap<>();

    @Test
    void matchesMovingRangesWhileDocumentsAreAddedAndDeleted() throws IOException {
        TestIndex shard = addShard();
        int documentCount = 0;
        for (int round = 0; round < 5; round++) {
            for (int remaining = 3000; remaining > 0; remaining--) {
                int id = documentCount++;
                List<String> terms = List.of("t" + random.nextInt(5000), "t" + random.nextInt(50));
                termsById.put(id, terms);
                shard.index(
                        "id-" + id,
                        "{\"id\":%d,\"field0\":\"%s\",\"field1\":\"%s\"}"
                                .formatted(id, terms.getFirst(), terms.getLast()));
            }
            for (int remaining = 200 * round; remaining > 0; remaining--) {
                int id = random.nextInt(documentCount);
                termsById.remove(id);
                shard.delete("id-" + id);
            }
            for (String pattern : List.of("*12*", "*21*", "*12", "t1*", "t*", "*499?", "*absent*")) {
                checkPattern(0, pattern, random.nextInt(documentCount));
                checkPattern(1, pattern, random.nextInt(documentCount));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"name", "name.keyword"})
    void skipsOnlyTermBlocksWithoutAMatch(String field) throws IOException {
        TestIndex shard = addShard();
        List<String> names = new ArrayList<>();
        for (int id = 0; id < 12_000; id++) {
            String name = random.ints(4 + random.nextInt(5), 0, ALPHABET.length())
                    .mapToObj(index -> ALPHABET.substring(index, index + 1))
                    .collect(Collectors.joining());
            // A repeated value gives the text field a template.
            names.add(id % 4 == 0 ? "common" : name);
            shard.index("id-" + id, "{\"name\":\"" + names.getLast() + "\"}");
        }
        boolean isText = field.equals("name");
        for (int round = 0; round < 200; round++) {
            String name = names.get(random.nextInt(names.size()));
            String part = name.substring(random.nextInt(name.length() - 3));
            String pattern = (round % 3 == 0 ? "?" : "") + "*" + part + (round % 2 == 0 ? "*" : "");
            boolean ignoresCase = isText || round % 5 == 0;
            Pattern regex = Pattern.compile(
                    pattern.replace("*", ".*").replace('?', '.'), ignoresCase ? Pattern.CASE_INSENSITIVE : 0);
            String query =
                    "{'wildcard':{'%s':{'value':'%s','case_insensitive':%b}}}".formatted(field, pattern, ignoresCase);
            assertThat(runSearch("{'size':0,'track_total_hits':true,'query':" + query + "}")
                            .getTotalHits())
                    .as(query)
                    .isEqualTo(names.stream().filter(regex.asMatchPredicate()).count());
        }
    }

    /** Both keywords are hashed, and their terms are restored by the first patterns. */
    @Test
    void restoredFieldsOfOneSegmentShareNoTrigrams() throws IOException {
        TestIndex shard = new TestIndex(directory, """
                {"properties": {"field0": {"type": "keyword"}, "field1": {"type": "keyword"}}}""");
        shards.add(shard);
        for (int id = 0; id < 10_000; id++) {
            List<String> terms = Stream.generate(() -> "%016x%016x".formatted(random.nextLong(), random.nextLong()))
                    .limit(2)
                    .toList();
            termsById.put(id, terms);
            shard.index(
                    "id-" + id, "{\"field0\":\"%s\",\"field1\":\"%s\"}".formatted(terms.getFirst(), terms.getLast()));
        }
        for (int fieldIndex : List.of(0, 1)) {
            for (int round = 0; round < 10; round++) {
                String infix = termsById.get(round).get(fieldIndex).substring(4, 8);
                String query = "{'wildcard':{'field%d':'*%s*'}}".formatted(fieldIndex, infix);
                assertThat(runSearch("{'size':0,'track_total_hits':true,'query':" + query + "}")
                                .getTotalHits())
                        .as(query)
                        .isEqualTo(termsById.values().stream()
                                .filter(terms -> terms.get(fieldIndex).contains(infix))
                                .count());
            }
        }
    }

    private void checkPattern(int fieldIndex, String pattern, int firstId) throws IOException {
        Pattern regex = Pattern.compile(pattern.replace("*", ".*").replace('?', '.'));
        List<Integer> expectedIds = termsById.tailMap(firstId, true).descendingKeySet().stream()
                .filter(id -> regex.matcher(termsById.get(id).get(fieldIndex)).matches())
                .toList();
        String wildcard = "{'wildcard':{'field%d':{'value':'%s','boost':2}}}".formatted(fieldIndex, pattern);
        String range = "{'range':{'id':{'gte':" + firstId + "}}}";
        String query = "{'bool':{'must':" + wildcard + ",'filter':" + range + "}}";

        QueryResult newest = runSearch("{'sort':{'id':'desc'},'track_total_hits':true,'query':" + query + "}");
        assertThat(newest.getTotalHits()).as(query).isEqualTo(expectedIds.size());
        assertThat(newest.getHits())
                .extracting(hit -> (int) hit.sortValues()[0].number())
                .isEqualTo(expectedIds.stream().limit(10).toList());
        assertThat(runSearch("{'query':" + query + "}").getHits())
                .extracting(Hit::score)
                .isEqualTo(expectedIds.stream().limit(10).map(_ -> 2f).toList());
        assertThat(runSearch("{'size':0,'track_total_hits':true,'query':{'bool':{'must_not':" + wildcard + ",'filter':"
                                + range + "}}}")
                        .getTotalHits())
                .isEqualTo(termsById.tailMap(firstId, true).size() - expectedIds.size());
    }
}
