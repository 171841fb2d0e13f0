package io.seqstore.common.column;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Generates sources from random schemas, whose fields repeat, count, correlate and change as those of logs do. A character is a byte. */
public final class SourceFuzzer {
    private static final String[] KEYS = {
        "a", "b", "c", "a.b", "b.c", "", "\\u0061", encodeUtf8("é"), "\\u00E9", "q\\\"\\n", "k1", "k2", "k3"
    };
    private static final String[] WHITESPACE = {"", "", "", "", "", " ", "\n", "\t ", "\r\n"};
    private static final String[] UNQUOTED =
            ("0 -0 -0.0 1.50 1e3 1E+03 -1.0e-07 0.000 true false null 9223372036854775807"
                            + " -9223372036854775808 18446744073709551616 999999999999999999 123456789012345678901234567890123456789")
                    .split(" ");
    private static final String[] LITERALS = {
        "",
        "",
        " ",
        "-",
        ":",
        ".",
        ",",
        "0x",
        "x",
        "T",
        "Z",
        "e",
        "F",
        "_",
        "\\\"",
        "\\\\",
        "\\n",
        "\\/",
        "\\u0030",
        "{[",
        "]}",
        "\\ud83d\\ude00",
        encodeUtf8("日本語"),
        " connection closed by peer ",
        " was opened for the user ",
        "2027-02-29 10:00:00",
        "2024-02-29T23:59:60",
        "2024-02-29T24:00:00",
        "1969-12-31T23:59:59",
        "1970-01-01T00:00:00",
        "0000-00-00 00:00:00",
        "2261-12-31T23:59:59.999999999",
        "2262-12-31T23:59:59.999999999"
    };

    private final Random random;

    /** Fields that derive from this value change together. */
    private int tenant;

    private int lastNumber;

    public SourceFuzzer(long seed) {
        random = new Random(seed);
    }

    private static String encodeUtf8(String text) {
        return new String(text.getBytes(UTF_8), ISO_8859_1);
    }

    public List<String> generateJson() {
        List<Supplier<String>> schemas = createList(1 + random.nextInt(4), () -> createObject(0));
        int tenantCount = 1 + random.nextInt(40);
        int meanRunLength = 1 + random.nextInt(20);
        return createList(random.nextInt(4) == 0 ? random.nextInt(10) : random.nextInt(1500), () -> {
            tenant = random.nextInt(meanRunLength) == 0 ? random.nextInt(tenantCount) : tenant;
            return schemas.get(tenant % schemas.size()).get();
        });
    }

    /** Returns sources of which some are truncated, empty, or have arbitrary bytes inserted or replaced. */
    public List<String> generateDamaged() {
        int meanInterval = 1 + random.nextInt(30);
        return generateJson().stream()
                .map(source -> random.nextInt(meanInterval) == 0 ? damageSource(source) : source)
                .toList();
    }

    private String damageSource(String source) {
        StringBuilder damaged = new StringBuilder(source);
        do {
            int index = random.nextInt(damaged.length() + 1);
            String inserted = random.nextBoolean() ? createWord("\"\\{}[],:0 ", 1) : "" + (char) random.nextInt(256);
            switch (random.nextInt(8)) {
                case 0 -> damaged.setLength(random.nextBoolean() ? index : 0);
                case 1, 2 -> damaged.delete(index, index + 1 + random.nextInt(3));
                default -> damaged.replace(index, index + random.nextInt(2), inserted);
            }
        } while (random.nextBoolean());
        return damaged.toString();
    }

    private Supplier<String> createObject(int depth) {
        List<Supplier<String>> members = createList(random.nextInt(depth == 0 ? 10 : 4), () -> {
            String prefix =
                    chooseElement(WHITESPACE) + '"' + chooseElement(KEYS) + '"' + chooseElement(WHITESPACE) + ':';
            Supplier<String> value = createValue(depth + 1);
            boolean hasVaryingWhitespace = random.nextInt(30) == 0;
            return () -> prefix + value.get() + (hasVaryingWhitespace ? chooseElement(WHITESPACE) : "");
        });
        boolean hasOptionalMembers = random.nextInt(8) == 0;
        return () -> members.stream()
                .filter(_ -> !hasOptionalMembers || random.nextBoolean())
                .map(Supplier::get)
                .collect(Collectors.joining(",", "{", "}"));
    }

    private Supplier<String> createValue(int depth) {
        int variation = 1 + random.nextInt(3);
        return switch (random.nextInt(depth < 4 ? 13 : 10)) {
            case 0 -> () -> chooseElement(UNQUOTED);
            case 1 -> createNumber();
            case 2 -> () -> "\"tenant-" + tenant / variation + '"';
            case 3 -> createDecimal();
            case 4 -> createTimestamp();
            case 5 -> {
                int length = 8 * variation;
                yield () -> '"' + createWord(random.nextInt(3000) == 0 ? "0Ag" : "0123456789abcdef", length) + '"';
            }
            case 10, 11 -> createObject(depth);
            case 12 -> {
                Supplier<String> element = createValue(depth + 1);
                yield () -> createList(2 - random.nextInt(variation), element).toString();
            }
            default -> {
                List<List<Supplier<String>>> templates =
                        createList(1 + random.nextInt(4), () -> createList(random.nextInt(7), this::createPiece));
                yield () -> templates.get(random.nextInt(templates.size())).stream()
                        .map(Supplier::get)
                        .collect(Collectors.joining("", "\"", "\""));
            }
        };
    }

    private Supplier<String> createDecimal() {
        int shift = random.nextInt(1, 64);
        Supplier<String> fraction = createFraction(19);
        return () -> (random.nextLong() >> shift) + fraction.get();
    }

    private Supplier<String> createTimestamp() {
        String zone = chooseElement(new String[] {"", "Z", "Z", "+02:00", "-0700", "z", " UTC", "."});
        char separator = random.nextBoolean() ? 'T' : ' ';
        Supplier<String> fraction = createFraction(11);
        AtomicLong clock = new AtomicLong(random.nextLong(9_300_000_000L));
        int maxStep = 1 << random.nextInt(20);
        return () -> {
            String seconds = Instant.ofEpochSecond(clock.addAndGet(random.nextInt(maxStep)))
                    .toString()
                    .substring(0, 19)
                    .replace('T', separator);
            return '"' + (random.nextInt(3000) == 0 ? chooseElement(LITERALS) : seconds) + fraction.get() + zone + '"';
        };
    }

    private Supplier<String> createFraction(int digitCountBound) {
        int maxDigitCount = random.nextInt(digitCountBound);
        boolean isVarying = random.nextBoolean();
        return () -> {
            int digitCount = isVarying ? random.nextInt(maxDigitCount + 1) : maxDigitCount;
            return digitCount == 0 ? "" : '.' + createWord("0012345678900", digitCount);
        };
    }

    private Supplier<String> createNumber() {
        AtomicLong counter = new AtomicLong(random.nextLong() >>> random.nextInt(1, 64));
        int bits = random.nextInt(1, 64);
        return switch (random.nextInt(5)) {
            case 0 -> () -> "" + counter.addAndGet(random.nextInt(bits) - 3);
            case 1 -> () -> "" + (random.nextLong() >> bits);
            case 2 ->
                () -> "" + counter.updateAndGet(last -> random.nextInt(4) == 0 ? random.nextLong() >>> bits : last);
            case 3 -> () -> "" + (random.nextInt(8) == 0 ? random.nextInt(9999) : lastNumber);
            default ->
                () -> {
                    lastNumber = random.nextInt(1 << random.nextInt(31));
                    return "" + lastNumber;
                };
        };
    }

    private Supplier<String> createPiece() {
        int length = 1 + random.nextInt(random.nextBoolean() ? 8 : 40);
        String literal = chooseElement(LITERALS);
        boolean isAlternative = random.nextBoolean();
        AtomicLong clock = new AtomicLong(random.nextLong(9_300_000_000L));
        Supplier<String> variable = switch (random.nextInt(10)) {
            case 0, 1 -> createNumber();
            case 2 -> () -> createWord("0123456789", length);
            case 3 -> () -> createWord("0001", random.nextInt(length + 1));
            case 4 -> () -> createWord(isAlternative ? "0123456789ABCDEF" : "0123456789abcdef", length);
            case 5 -> () -> createWord("019afgzAFGZ/:@`", length);
            case 6 ->
                () -> {
                    String uuid = new UUID(random.nextLong(), random.nextLong()).toString();
                    return isAlternative ? uuid.toUpperCase(Locale.ROOT) : uuid;
                };
            case 7 ->
                () -> {
                    String seconds = Instant.ofEpochSecond(clock.addAndGet(random.nextInt(1 << length % 20)))
                            .toString()
                            .substring(0, 19);
                    String timestamp = seconds + '.' + createWord("0123456789", length % 12);
                    return isAlternative ? timestamp.replace('T', ' ').replace('.', ',') : timestamp;
                };
            case 8 -> () -> chooseElement(LITERALS);
            default -> () -> "" + length;
        };
        return () -> literal + variable.get();
    }

    private String createWord(String alphabet, int length) {
        StringBuilder word = new StringBuilder();
        while (word.length() < length) {
            word.append(alphabet.charAt(random.nextInt(alphabet.length())));
        }
        return word.toString();
    }

    private String chooseElement(String[] elements) {
        return elements[random.nextInt(elements.length)];
    }

    private static <T> List<T> createList(int size, Supplier<T> generator) {
        List<T> elements = new ArrayList<>();
        while (elements.size() < size) {
            elements.add(generator.get());
        }
        return elements;
    }
}
