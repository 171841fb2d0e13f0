package io.seqstore.storage.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.Release;
import io.seqstore.common.wire.LittleEndian;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FileFormatTest {
    @Test
    void givesEachFormatItsOwnMagicNumber() {
        assertThat(Stream.of(FileFormat.values())
                        .map(format -> LittleEndian.getInt(
                                format.encodeContent(Release.CURRENT.maxFeatureLevel(), _ -> {}), 0)))
                .doesNotHaveDuplicates();
    }

    @Test
    void refusesToWriteAFormatAboveTheLevel() {
        assertThatThrownBy(() -> FileFormat.ARCHIVE_DIRECTORY.encodeContent(Release.FEATURE_LEVEL_0_3_0, _ -> {}))
                .hasMessage("ARCHIVE_DIRECTORY needs feature level 3, but is written at level 2");
        assertThatThrownBy(FileFormat.ARCHIVE_DIRECTORY::createHeader).isInstanceOf(IllegalStateException.class);
    }
}
