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

/** Generates pieces of JSON strings, whose variables repeat, count and correlate. One char is one byte. */
public abstract class ValueFuzzer {
    protected static final String[] LITERALS = {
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

    protected final Random random;

    private int lastNumber;

    protected ValueFuzzer(long seed) {
        random = new Random(seed);
    }

    protected static String encodeUtf8(String text) {
        return new String(text.getBytes(UTF_8), ISO_8859_1);
    }

    protected Supplier<String> createNumber() {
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

    protected Supplier<String> createPiece() {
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

    protected String createWord(String alphabet, int length) {
        StringBuilder word = new StringBuilder();
        while (word.length() < length) {
            word.append(alphabet.charAt(random.nextInt(alphabet.length())));
        }
        return word.toString();
    }

    protected String chooseElement(String[] elements) {
        return elements[random.nextInt(elements.length)];
    }

    protected static <T> List<T> createList(int size, Supplier<T> generator) {
        List<T> elements = new ArrayList<>();
        while (elements.size() < size) {
            elements.add(generator.get());
        }
        return elements;
    }
}
