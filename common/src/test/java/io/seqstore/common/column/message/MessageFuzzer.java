package io.seqstore.common.column.message;

import io.seqstore.common.column.ValueFuzzer;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Generates messages from random templates, whose variables repeat, count and correlate. One char is one byte. */
final class MessageFuzzer extends ValueFuzzer {
    MessageFuzzer(long seed) {
        super(seed);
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
}
