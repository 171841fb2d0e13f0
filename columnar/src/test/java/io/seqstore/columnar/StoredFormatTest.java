package io.seqstore.columnar;

import static io.seqstore.columnar.Ranges.assertRestored;
import static io.seqstore.columnar.Ranges.createSources;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The encoder may change, but stored ranges must stay readable. Never regenerate the resource. */
class StoredFormatTest {
    /** Returns sources that use every variable format and predictor, inlined values, rows and two blocks. */
    static List<String> createStoredSources() {
        Random random = new Random(1);
        return createSources(600, index -> {
            int job = random.nextInt(1000);
            String message = switch (random.nextInt(5)) {
                case 0 -> "job " + job + " failed, retrying job " + job;
                case 1 -> "id %016x at 0x%03X".formatted(random.nextLong(), job);
                case 2 -> "code %04d/%s".formatted(job, "0".repeat(job % 3) + job % 7);
                case 3 -> "due 2027-02-%02d 10:00:00,5 by a1b2c3xy%d".formatted(1 + job % 28, job % 9);
                default -> "session " + index / 40 * 7919 % 1000 + " is open";
            };
            return index == 300
                    ? "[" + "1,".repeat(5000) + "1]"
                    : "{\"t\":\"2027-01-01T00:%02d:%02d.000Z\", \"pod\":\"p%d\",\"node\":\"n%d\",\"m\":\"%s\"}"
                            .formatted(index / 60, index % 60, index / 50 % 4, index / 50 % 2, message);
        });
    }

    @Test
    void readsARangeOfTheFirstFormat() throws IOException {
        try (InputStream resource = getClass().getResourceAsStream("first-format.range")) {
            assertRestored(new SourceCursor(), resource.readAllBytes(), createStoredSources());
        }
    }
}
