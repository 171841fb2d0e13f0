package io.seqstore.client.generator;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.client.RestClient;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;

/**
 * Generates log documents with Zipf-distributed services, hosts, users and paths. A document is a pure function of the seed
 * and its number, so a check can regenerate it. Thread-safe.
 */
public final class LogGenerator implements DocumentSource {
    public static final List<String> LEVELS = List.of("INFO", "DEBUG", "WARN", "ERROR");
    public static final String COMMON_PHRASE = MessageGenerator.COMMON_PHRASE;

    private static final long FIRST_EPOCH_MILLIS =
            Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();
    private static final int WIDE_FIELD_COUNT = 100;
    private static final int LARGE_LINE_COUNT = 72;
    /** 0 stands for two lines without the request fields. */
    private static final int[] MIXED_LINE_COUNTS = {0, 0, 0, 1, 1, 1, 1, 1, 1, 2, 3, 6};

    private static final String[] REGIONS = {"us-east-1", "us-west-2", "eu-west-1", "ap-southeast-2"};
    private static final String[] RESOURCES = {
        "orders", "users", "carts", "items", "invoices", "tokens", "reports", "files"
    };
    private static final int[] RARE_STATUS_CODES = {
        201, 204, 301, 304, 400, 401, 403, 404, 404, 404, 429, 500, 500, 502, 503
    };
    private static final ZipfSampler SERVICES = new ZipfSampler(200);
    private static final ZipfSampler HOSTS = new ZipfSampler(2_000);
    private static final ZipfSampler USERS = new ZipfSampler(100_000);
    private static final ZipfSampler PATHS = new ZipfSampler(20_000);

    private final long seed;
    private final DocumentShape shape;
    private final MessageGenerator messages;

    public LogGenerator(long seed, DocumentShape shape) {
        this.seed = new SplittableRandom(seed).nextLong();
        this.shape = shape;
        messages = new MessageGenerator(seed, shape == DocumentShape.UNICODE);
    }

    /** Returns the index of the document's level in {@link #LEVELS}. */
    public int getLevelIndex(long documentNumber) {
        int percentile = createRandom(~documentNumber).nextInt(100);
        return percentile < 80 ? 0 : percentile < 90 ? 1 : percentile < 97 ? 2 : 3;
    }

    /** Timestamps advance by 1 ms per document, and are up to 2 s later than this. */
    public static long getEarliestEpochMillis(long documentNumber) {
        return FIRST_EPOCH_MILLIS + documentNumber;
    }

    /** Returns the document's {@code trace.id}, which no other document has. */
    public String getTraceId(long documentNumber) {
        return appendTraceId(new TextBuffer(), createRandom(documentNumber)).toString();
    }

    @Override
    public void appendDocument(TextBuffer output, long documentNumber) {
        RandomGenerator random = createRandom(documentNumber + (1L << 62));
        long timeMillis = documentNumber + random.nextInt(2_000);
        appendTime(
                output.appendAscii("{\"@timestamp\":\"2027-01-")
                        .appendDecimal(1 + timeMillis / 86_400_000 % 31, 2)
                        .appendAscii("T"),
                timeMillis);
        output.appendAscii("Z\",\"log\":{\"level\":\"").appendAscii(LEVELS.get(getLevelIndex(documentNumber)));
        appendTraceId(output.appendAscii("\"},\"trace\":{\"id\":\""), createRandom(documentNumber))
                .appendAscii("\"},");
        if (shape == DocumentShape.SMALL) {
            MessageGenerator.appendShortLine(output.appendAscii("\"message\":\""), random);
        } else {
            int service = SERVICES.sampleRank(random);
            int lineCount = switch (shape) {
                case LARGE -> LARGE_LINE_COUNT;
                case MIXED -> MIXED_LINE_COUNTS[random.nextInt(MIXED_LINE_COUNTS.length)];
                default -> 1;
            };
            if (lineCount > 0) {
                appendRequestFields(output, random, service);
            }
            if (shape == DocumentShape.WIDE) {
                appendWideFields(output, random);
            } else if (shape == DocumentShape.NESTED) {
                appendNestedFields(output, random);
            }
            appendTime(output.appendAscii("\"message\":\""), timeMillis - timeMillis % 7);
            output.appendAscii(" [t").appendDecimal(random.nextInt(16)).appendAscii("]");
            for (int remaining = lineCount == 0 ? 2 : lineCount; remaining > 0; remaining--) {
                messages.appendLine(output.appendAscii(remaining % 2 == 0 ? "\\n" : " "), random, service);
            }
        }
        output.appendAscii("\"}");
    }

    /** Returns the {@code properties} of an explicit mapping of all generated fields. */
    public ObjectNode createMappingProperties() {
        ObjectNode properties = RestClient.MAPPER.createObjectNode();
        BiConsumer<String, String> addFields = (type, fields) -> Arrays.stream(fields.split(" "))
                .forEach(field -> properties.putObject(field).put("type", type));
        addFields.accept("date", "@timestamp");
        addFields.accept("text", "message");
        addFields.accept(
                "keyword", "log.level service.name host.name cloud.region trace.id user.id url.path http.method");
        addFields.accept("long", "http.status_code http.bytes event.duration");
        for (int index = 0; shape == DocumentShape.WIDE && index < WIDE_FIELD_COUNT; index++) {
            addFields.accept(index % 2 == 0 ? "keyword" : "long", "field_" + index);
        }
        if (shape == DocumentShape.NESTED) {
            addFields.accept("keyword", "kubernetes.pod.metadata.labels.app spans.peer.name");
            addFields.accept("long", "spans.timing.micros");
        }
        return properties;
    }

    private RandomGenerator createRandom(long stream) {
        return new SplittableRandom(seed + stream * 0xD1342543DE82EF95L);
    }

    private static TextBuffer appendTraceId(TextBuffer output, RandomGenerator random) {
        return output.appendHex(random.nextLong(), 16).appendHex(random.nextLong(), 16);
    }

    private static void appendTime(TextBuffer output, long millis) {
        output.appendDecimal(millis / 3_600_000 % 24, 2)
                .appendAscii(":")
                .appendDecimal(millis / 60_000 % 60, 2)
                .appendAscii(":")
                .appendDecimal(millis / 1000 % 60, 2)
                .appendAscii(".")
                .appendDecimal(millis % 1000, 3);
    }

    private static void appendRequestFields(TextBuffer output, RandomGenerator random, int service) {
        int path = PATHS.sampleRank(random);
        int methodDecile = random.nextInt(10);
        int statusPercentile = random.nextInt(100);
        output.appendAscii("\"service\":{\"name\":\"service-").appendDecimal(service);
        output.appendAscii("\"},\"host\":{\"name\":\"host-").appendDecimal(HOSTS.sampleRank(random), 4);
        output.appendAscii("\"},\"cloud\":{\"region\":\"").appendAscii(REGIONS[service % REGIONS.length]);
        output.appendAscii("\"},\"user\":{\"id\":\"user-").appendDecimal(USERS.sampleRank(random));
        output.appendAscii("\"},\"url\":{\"path\":\"/api/v1/")
                .appendAscii(RESOURCES[path % RESOURCES.length])
                .appendAscii("/")
                .appendDecimal(path);
        output.appendAscii("\"},\"http\":{\"method\":\"")
                .appendAscii(methodDecile < 7 ? "GET" : methodDecile < 9 ? "POST" : "PUT");
        output.appendAscii("\",\"status_code\":")
                .appendDecimal(statusPercentile < RARE_STATUS_CODES.length ? RARE_STATUS_CODES[statusPercentile] : 200);
        output.appendAscii(",\"bytes\":").appendDecimal((long) StrictMath.exp(random.nextGaussian(8, 1.5)));
        output.appendAscii("},\"event\":{\"duration\":")
                .appendDecimal((long) StrictMath.exp(random.nextGaussian(16, 1.2)))
                .appendAscii("},");
    }

    private static void appendWideFields(TextBuffer output, RandomGenerator random) {
        for (int index = 0; index < WIDE_FIELD_COUNT; index += 2) {
            output.appendAscii("\"field_")
                    .appendDecimal(index)
                    .appendAscii("\":\"value-")
                    .appendDecimal(HOSTS.sampleRank(random));
            output.appendAscii("\",\"field_")
                    .appendDecimal(index + 1L)
                    .appendAscii("\":")
                    .appendDecimal(USERS.sampleRank(random))
                    .appendAscii(",");
        }
    }

    private static void appendNestedFields(TextBuffer output, RandomGenerator random) {
        output.appendAscii("\"kubernetes\":{\"pod\":{\"metadata\":{\"labels\":{\"app\":\"app-")
                .appendDecimal(SERVICES.sampleRank(random))
                .appendAscii("\"}}}},\"spans\":[");
        for (int remaining = 1 + random.nextInt(6); remaining > 0; remaining--) {
            output.appendAscii("{\"peer\":{\"name\":\"service-").appendDecimal(SERVICES.sampleRank(random));
            output.appendAscii("\"},\"timing\":{\"micros\":")
                    .appendDecimal(random.nextInt(100_000))
                    .appendAscii(remaining > 1 ? "}}," : "}}],");
        }
    }
}
