package io.seqstore.storage.segment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.BatchBuilder;
import io.seqstore.common.batch.RequestId;
import io.seqstore.common.batch.SourceAppender;
import io.seqstore.common.batch.SourceReader;
import io.seqstore.common.batch.TableReader;
import io.seqstore.common.batch.WriteItem;
import io.seqstore.common.batch.WriteRequest;
import io.seqstore.common.column.ColumnTable;
import io.seqstore.storage.io.CopyDirectory;
import io.seqstore.storage.io.Disk;
import io.seqstore.storage.io.MemoryDisk;
import io.seqstore.storage.io.OpenFileCache;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HistorySegmentTest {
    private static final int DOCUMENT_COUNT = 2000;

    @Test
    void readsAWholeColumnAfterItsFirstPage() throws IOException {
        WriteRequest.Builder builder = new WriteRequest.Builder(SourceAppender.ofColumns(0, null));
        for (int number = 0; number < DOCUMENT_COUNT; number++) {
            builder.addItem(WriteItem.GENERATED, ("{\"number\":" + number + "}").getBytes(UTF_8));
        }
        Batch written = BatchBuilder.stampGenerated(builder.build(RequestId.generate(0, new Random(1), 0, 1)), 1, 0, 1);
        Disk disk = new MemoryDisk();
        CopyDirectory directory = new CopyDirectory(disk, new OpenFileCache(disk), Path.of("/"));
        try (HistorySegmentAppender appender = new HistorySegmentAppender(directory, List.of(), 1 << 20, -1)) {
            appender.appendUnchanged(written);
            appender.sealSegment();
            try (HistorySegment segment = appender.publishSegments().getFirst()) {
                Batch batch = segment.readMetadata(segment.readLocation(0));
                ColumnTable table =
                        new TableReader().readTable(batch.getSources(), 0).table();

                assertThat(new SourceReader().seek(batch, 0).toByteArray())
                        .asString(UTF_8)
                        .isEqualTo("{\"number\":0}");
                assertThat(table.getColumn(0).getNumbers())
                        .containsExactly(LongStream.range(0, DOCUMENT_COUNT).toArray());
            }
        }
    }
}
