package io.seqstore.common.column.message;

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

/** Generates messages from random templates, whose variables repeat, count and correlate. One char is one byte. */
final class MessageFuzzer {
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

    private int lastNumber;

    MessageFuzzer(long seed) {
        random = new Random(seed);
    }

    private static String encodeUtf8(String text) {
        return new String(text.getBytes(UTF_8), ISO_8859_1);
    }

    /** Some messages are truncated, empty, or have arbitrary bytes inserted or replaced. */
    List<String> generateMessages() {
        List<List<Supplier<String>>> templates =
                createList(1 + random.nextInt(8), () -> createList(random.nextInt(12), this::createPiece));
        int damageInterval = 1 + random.nextInt(1 << random.nextInt(12));
        // A long common prefix makes templates pay even if the variables are irregular.
        String prefix = "-".repeat(random.nextInt(4) == 0 ? 0 : 1000);
        return createList(1 + random.nextInt(3000), () -> {
            String message = templates.get(random.nextInt(templates.size())).stream()
                    .map(Supplier::get)
                    .collect(Collectors.joining());
            return prefix + (random.nextInt(damageInterval) == 0 ? damageMessage(message) : message);
        });
    }

    private String damageMessage(String message) {
        StringBuilder damaged = new StringBuilder(message);
        do {
            int index = random.nextInt(damaged.length() + 1);
            switch (random.nextInt(8)) {
                case 0 -> damaged.setLength(random.nextBoolean() ? index : 0);
                case 1, 2 -> damaged.delete(index, index + 1 + random.nextInt(3));
                default -> damaged.replace(index, index + random.nextInt(2), "" + (char) random.nextInt(256));
            }
        } while (random.nextBoolean());
        return damaged.toString();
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
