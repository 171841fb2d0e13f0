package io.seqstore.client.generator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DocumentFileTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {"{\"a\":1}\n{\"é\":2}\n", "\uFEFF{\"a\":1}\r\n\r\n {\"é\":2}\r\n", "\n{\"a\":1} \n{\"é\":2}"})
    void repeatsTheDocumentsHoweverTheFileWasSaved(String text) throws IOException {
        DocumentFile file = openFile(text);

        assertThat(LongStream.range(0, 3).mapToObj(file::getDocument))
                .containsExactly("{\"a\":1}", "{\"é\":2}", "{\"a\":1}");
    }

    @Test
    void refusesAFileWithoutDocumentsOrWithOtherLines() {
        assertThatThrownBy(() -> openFile("")).hasMessageContaining("has no documents");
        assertThatThrownBy(() -> openFile("{}\n\nplain text\n")).hasMessageContaining("line 3 of");
    }

    private DocumentFile openFile(String text) throws IOException {
        return new DocumentFile(Files.writeString(Files.createTempFile(directory, "documents", ".ndjson"), text));
    }
}
