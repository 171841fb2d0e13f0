package io.seqstore.search.index;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Documents with dense, sparse and multi-valued fields of every layout, and text with and without templates. */
final class RandomDocuments {
    static final String MAPPING = """
            {"properties": {"level": {"type": "keyword"}, "trace": {"type": "keyword"}, "tags": {"type": "keyword"},
              "message": {"type": "text"}, "prose": {"type": "text", "analyzer": "english"}, "ratio": {"type": "double"},
              "notes": {"type": "text", "analyzer": "english", "position_increment_gap": 1}}}""";

    private static final String[] PREFIXES = {
        "", "", "w", "The ", "größe", "接続", "a.long_shared.prefix.of.Terms", "0x", "1.", "\u0000", "\uffff"
    };

    private static final String[] TEMPLATE_WORDS = {"the", "block", "of", "failed", "common0", "common1", "7", "to"};

    private final Random random;
    private String pod = "";

    RandomDocuments(Random random) {
        this.random = random;
    }

    String createDocument() {
        pod = random.nextInt(10) == 0 ? "app-%d-pod-%d of app".formatted(random.nextInt(3), random.nextInt(20)) : pod;
        ObjectNode document = Json.MAPPER.createObjectNode();
        document.put("level", random.nextInt(10) < 8 ? "INFO" : createWord());
        document.put("trace", Long.toHexString(random.nextLong()).repeat(1 + random.nextInt(3)));
        document.put("message", createText());
        document.put("bytes", random.nextInt(5000) * 8);
        addValues(document, "tags", this::createWord);
        addValues(document, "prose", this::createText);
        addValues(document, "counts", () -> random.nextLong() >> random.nextInt(64));
        document.put("line", createLine());
        addValues(document, "notes", this::createLine);
        document.put("pod", pod);
        if (random.nextInt(3) == 0) {
            document.put("ratio", random.nextGaussian());
        }
        if (random.nextInt(50) == 0) {
            document.put("rare" + random.nextInt(4), createText());
        }
        return document.toString();
    }

    private void addValues(ObjectNode document, String name, Supplier<Object> values) {
        ArrayNode array = document.putArray(name);
        Stream.generate(values).limit(random.nextInt(4)).forEach(array::addPOJO);
    }

    /** Returns a skewed choice of templates, with variables of few values, of many values, and of any word. */
    private String createLine() {
        Random template = new Random(random.nextInt(1 + random.nextInt(1 << random.nextInt(9))) * 7919L);
        return Stream.generate(() -> switch (template.nextInt(16)) {
                    case 0 -> String.valueOf(6 + random.nextInt(2));
                    case 1 -> String.valueOf(random.nextInt(100));
                    case 2 -> Long.toHexString(random.nextLong());
                    case 3 -> random.nextInt(4) == 0 ? createWord() : "to";
                    default -> TEMPLATE_WORDS[template.nextInt(TEMPLATE_WORDS.length)];
                })
                .limit(template.nextInt(12))
                .collect(Collectors.joining(" "));
    }

    private String createText() {
        int wordCount = random.nextInt(random.nextInt(500) == 0 ? 3000 : 12);
        return Stream.generate(this::createWord).limit(wordCount).collect(Collectors.joining(" "));
    }

    private String createWord() {
        return random.nextInt(4) == 0
                ? "common" + random.nextInt(2)
                : PREFIXES[random.nextInt(PREFIXES.length)]
                        + random.nextLong(1L << random.nextInt(1 + random.nextInt(60)));
    }
}
