package io.seqstore.columnar;

import static io.seqstore.columnar.Ranges.assertRestored;
import static io.seqstore.columnar.Ranges.createSources;
import static io.seqstore.columnar.Ranges.encodeSources;
import static io.seqstore.columnar.Ranges.openRange;
import static io.seqstore.columnar.Ranges.readSource;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.Checksums;
import io.seqstore.common.CorruptDataException;
import io.seqstore.common.wire.LittleEndian;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CorruptionTest {
    private static final List<String> SOURCES =
            createSources(1100, index -> "{\"a\":\"job " + index * index % 1009 + " by u1x" + index % 3 + "y2z3\"}");

    private final byte[] encoded = encodeSources(new RangeEncoder(), SOURCES);
    private final SourceCursor cursor = new SourceCursor();

    @Test
    void detectsEveryFlippedByteAndTruncation() {
        for (int offset = 0; offset < encoded.length; offset++) {
            byte[] flipped = encoded.clone();
            flipped[offset] ^= (byte) (1 << offset % Byte.SIZE);
            byte[] truncated = Arrays.copyOf(encoded, offset);
            assertThatThrownBy(() -> readAll(flipped)).isInstanceOf(CorruptDataException.class);
            assertThatThrownBy(() -> readAll(truncated)).isInstanceOf(CorruptDataException.class);
        }
        assertRestored(cursor, encoded, SOURCES);
    }

    @Test
    void passesAnIoErrorOnAndRecoversFromIt() {
        EncodedRange range = openRange(encoded);
        UncheckedIOException failure = new UncheckedIOException(new IOException("read failed"));
        RangeInput failingInput = (_, target, _) -> {
            Arrays.fill(target, (byte) 1);
            throw failure;
        };
        cursor.seek(range, RangeInput.wrap(encoded), 0);
        assertThatThrownBy(() -> cursor.seek(range, failingInput, 1000)).isSameAs(failure);
        assertThat(readSource(cursor, range, RangeInput.wrap(encoded), 400)).isEqualTo(SOURCES.get(400));
    }

    /** A change under a valid checksum may decode to other sources, but raises no other exception and does not hang. */
    @Test
    void reportsFormatViolationsUnderValidChecksumsAsCorruption() {
        int detectedCount = 0;
        for (long seed : RoundTripTest.listSeeds().toArray()) {
            List<String> sources = new SourceFuzzer(seed).generateJson();
            byte[] original = encodeSources(new RangeEncoder(), sources.subList(0, Math.min(100, sources.size())));
            Random random = new Random(seed);
            for (int mutation = 0; mutation < 40 && !sources.isEmpty(); mutation++) {
                try {
                    readAll(mutateRange(original, random));
                } catch (CorruptDataException _) {
                    detectedCount++;
                }
            }
        }
        assertThat(detectedCount).isGreaterThan(500);
    }

    private void readAll(byte[] bytes) {
        EncodedRange range = openRange(bytes);
        FieldCursor field = new FieldCursor("a");
        for (int index = 0; index < range.getSourceCount(); index++) {
            field.seek(range, RangeInput.wrap(bytes), index);
            cursor.seek(range, RangeInput.wrap(bytes), index);
        }
    }

    /** Changes a byte of the first block or of a section of the directory, and repairs the checksums. */
    private static byte[] mutateRange(byte[] original, Random random) {
        WireReader frames = Directory.loadFrames(RangeInput.wrap(original), original.length);
        int blockBytes = original.length - frames.getRemainingBytes() - 2 * Integer.BYTES;
        Directory.Reader sections = Directory.openSections(frames);
        Directory.Writer directory = new Directory.Writer(
                copySection(sections.text()), copySection(sections.structure()), copySection(sections.bins()));
        WireWriter output = new WireWriter().writeRawBytes(original, 0, blockBytes);
        WireWriter target = List.of(
                        output, directory.text(), directory.structure(), directory.structure(), directory.bins())
                .get(random.nextInt(5));
        target.getBuffer()[random.nextInt(target.getLength())] = (byte) random.nextInt(1 << random.nextInt(9));
        EncodedRange.Block block = openRange(original).findBlock(0, null);
        String checksum = new String(new WireWriter().writeInt(block.checksum()).toByteArray(), ISO_8859_1);
        int checksumOffset = new String(directory.structure().toByteArray(), ISO_8859_1).lastIndexOf(checksum);
        if (checksumOffset >= 0) {
            int repaired = Checksums.computeCrc32c(output.getBuffer(), 0, block.length());
            LittleEndian.putInt(directory.structure().getBuffer(), checksumOffset, repaired);
        }
        directory.finish(output);
        return output.toByteArray();
    }

    private static WireWriter copySection(WireReader section) {
        return new WireWriter().writeRawBytes(section.getBuffer(), 0, section.getRemainingBytes());
    }
}
