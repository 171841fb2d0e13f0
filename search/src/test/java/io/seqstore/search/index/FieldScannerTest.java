package io.seqstore.search.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.search.mapping.Mapping;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FieldScannerTest {
    @Test
    void recordsNoFieldOfAWriteThatFollowsTheUpgrade(@TempDir Path directory) {
        MemoryOperationSource history = new MemoryOperationSource("{}");
        history.appendOperation("before", "{\"earlier\":1}");
        history.addMapping(Mapping.EMPTY);
        long lastSeqNo = history.appendOperation("after", "{\"later\":\"soon\"}");

        assertThat(new FieldScanner(history).readRecordedFields(directory, new byte[0], -1, lastSeqNo))
                .extracting(proposal -> proposal.field().name())
                .containsExactly("earlier");
    }

    /** An integer type would truncate the fractions that release 0.1.0 matched. */
    @Test
    void recordsTheFloatThatTheReleaseChoseForALargeInteger(@TempDir Path directory) {
        MemoryOperationSource history = new MemoryOperationSource("{}");
        history.appendOperation("large", "{\"a\":10000000000000000000,\"b\":100000000000000000000,\"c\":1}");
        long lastSeqNo = history.appendOperation("fraction", "{\"a\":0.5,\"b\":0.5,\"c\":0.5}");

        assertThat(new FieldScanner(history).readRecordedFields(directory, new byte[0], -1, lastSeqNo))
                .extracting(proposal -> proposal.field().typeName())
                .containsExactly("float", "float", "long");
    }
}
