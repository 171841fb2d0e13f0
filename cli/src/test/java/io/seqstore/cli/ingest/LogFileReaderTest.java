package io.seqstore.cli.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.cli.ingest.LogFileReader.LineFormat;
import io.seqstore.common.Json;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

class LogFileReaderTest {
    private final IngestProgress progress = new IngestProgress();

    private List<String> readDocuments(byte[] content, LineFormat format) throws IOException {
        LogFileReader reader = new LogFileReader(new ByteArrayInputStream(content), "app.log", UTF_8, format, progress);
        List<String> documents = new ArrayList<>();
        for (var line = reader.readDocument(); line != null; line = reader.readDocument()) {
            documents.add(line.json());
        }
        return documents;
    }

    @Test
    void savedVariantsGiveTheSameDocuments() throws IOException {
        String text = "\uFEFF{\"a\":\"é\"}\r\n\r\n  \r\n\uFEFF{\"b\":2}";
        ByteArrayOutputStream gzipped = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(gzipped)) {
            output.write(text.getBytes(UTF_8));
        }
        for (byte[] content :
                List.of(text.getBytes(UTF_8), text.getBytes(StandardCharsets.UTF_16LE), gzipped.toByteArray())) {
            assertThat(readDocuments(content, LineFormat.AUTO)).containsExactly("{\"a\":\"é\"}", "{\"b\":2}");
        }
    }

    @Test
    void bytesAfterAGzipMemberAreNotIgnored() throws IOException {
        ByteArrayOutputStream gzipped = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(gzipped)) {
            output.write("{}\n".getBytes(UTF_8));
        }
        byte[] member = gzipped.toByteArray();
        for (byte[] suffix : List.of("{}\n".getBytes(UTF_8), Arrays.copyOf(member, 5))) {
            gzipped.reset();
            gzipped.write(member);
            gzipped.write(suffix);
            assertThatThrownBy(() -> readDocuments(gzipped.toByteArray(), LineFormat.AUTO))
                    .isInstanceOf(IOException.class);
        }
        gzipped.reset();
        gzipped.write(member);
        gzipped.write(member);
        assertThat(readDocuments(gzipped.toByteArray(), LineFormat.AUTO)).hasSize(2);
    }

    @Test
    void everyValidCharacterIsStored() throws IOException {
        String json = "{\"a\":\"\uFFFF\uD83C\uDFFF\"}";
        assertThat(readDocuments(json.getBytes(UTF_8), LineFormat.AUTO)).containsExactly(json);
    }

    @Test
    void utf32ByteOrderMarkIsHonored() throws IOException {
        for (var charset : List.of(StandardCharsets.UTF_32LE, StandardCharsets.UTF_32BE)) {
            assertThat(readDocuments("\uFEFFline\n".getBytes(charset), LineFormat.TEXT))
                    .singleElement()
                    .asString()
                    .contains("\"message\":\"line\"");
        }
    }

    @Test
    void otherLinesBecomeMessages() throws IOException {
        List<String> documents = readDocuments("  at \"Main\"\n{\"truncated\":\n".getBytes(UTF_8), LineFormat.AUTO);
        assertThat(Json.MAPPER.readTree(documents.toString()).findValuesAsText("message"))
                .containsExactly("  at \"Main\"", "{\"truncated\":");
    }

    @Test
    void nulBytesOfACrashLoseNoLine() throws IOException {
        for (String hole : List.of("\0", "\0".repeat(20 << 20))) {
            for (String text : List.of("%sa\n{}\n", "a%s\n{}\n", "%s\na\n{}", "a\n%s{}\n", "a\n{}%s", "a\n{}\n%s")) {
                List<String> documents = readDocuments(text.formatted(hole).getBytes(UTF_8), LineFormat.AUTO);
                assertThat(documents).as(text).hasSize(2).endsWith("{}");
                assertThat(documents.getFirst()).as(text).contains("\"message\":\"a\"");
            }
            assertThat(readDocuments(("disk fu" + hole + "started\n").getBytes(UTF_8), LineFormat.AUTO))
                    .singleElement()
                    .asString()
                    .contains("disk fu\\u0000started");
        }
    }

    @Test
    void wideEncodingWithoutAByteOrderMarkIsRefused() {
        for (var charset : List.of(StandardCharsets.UTF_16LE, StandardCharsets.UTF_16BE, StandardCharsets.UTF_32LE)) {
            for (String text : List.of("ok\n", "\n{\"message\":\"disk full\"}\n")) {
                assertThatThrownBy(() -> readDocuments(text.getBytes(charset), LineFormat.AUTO))
                        .hasMessageContaining("--encoding");
            }
        }
    }

    @Test
    void invalidLinesAreRejectedAlone() throws IOException {
        assertThat(readDocuments("{\"a\":\"é\"}\ntext\n{}\n".getBytes(StandardCharsets.ISO_8859_1), LineFormat.NDJSON))
                .containsExactly("{}");
        assertThat(progress.rejectedCount.sum()).isEqualTo(2);
    }

    @Test
    void overlongLineIsRejectedAlone() throws IOException {
        String text = "{\"a\":1}\n" + "x".repeat(20 << 20) + "\r\n{\"b\":2}";
        assertThat(readDocuments(text.getBytes(UTF_8), LineFormat.AUTO)).containsExactly("{\"a\":1}", "{\"b\":2}");
        assertThat(progress.rejectedCount.sum()).isEqualTo(1);
    }

    @Test
    void indentedJsonAndArraysAreRefused() {
        for (String text : List.of("{\n \"a\": 1\n}", "[{\"a\":1}]", "[\n{\"a\":1}\n]")) {
            assertThatThrownBy(() -> readDocuments(text.getBytes(UTF_8), LineFormat.AUTO))
                    .hasMessageContaining("one object per line");
        }
    }
}
