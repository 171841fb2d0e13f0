package io.seqstore.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScanPacerTest {
    @ParameterizedTest
    @CsvSource({"45, 0, 240", "1000, 0, 30", "5000, 100, 6", "60000, 0, 6", "5000, 1048576, 240"})
    void scansManyCopiesRarelyUnlessTheLogGrows(int copyCount, long bytesPerCheck, long expectedScansPerMinute) {
        ScanPacer pacer = new ScanPacer(() -> copyCount, 0);
        assertThat(LongStream.rangeClosed(1, 240)
                        .filter(check -> pacer.tryStartScan(check * bytesPerCheck, check * 250_000_000L))
                        .count())
                .isEqualTo(expectedScansPerMinute);
    }
}
