package io.seqstore.common.column;

import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Generates sources from random schemas, whose fields repeat, count, correlate and change as those of logs do. A character is a byte. */
public final class SourceFuzzer extends ValueFuzzer {
    private static final String[] KEYS = {
        "a", "b", "c", "a.b", "b.c", "", "\\u0061", encodeUtf8("é"), "\\u00E9", "q\\\"\\n", "k1", "k2", "k3"
    };
    private static final String[] WHITESPACE = {"", "", "", "", "", " ", "\n", "\t ", "\r\n"};
    private static final String[] UNQUOTED =
            ("0 -0 -0.0 1.50 1e3 1E+03 -1.0e-07 0.000 true false null 9223372036854775807"
                            + " -9223372036854775808 18446744073709551616 999999999999999999 123456789012345678901234567890123456789")
                    .split(" ");

    /** Fields that derive from this value change together. */
    private int tenant;

    public SourceFuzzer(long seed) {
        super(seed);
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
}
