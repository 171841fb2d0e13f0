package io.seqstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConfigurationFileTest {
    @TempDir
    Path directory;

    private Map<String, String> readSettings(String text, Charset charset) throws IOException {
        return ConfigurationFile.readSettings(Files.writeString(directory.resolve("seqstore.yml"), text, charset));
    }

    @Test
    void readsNestedAndDottedKeysAsWindowsSavesThem() throws IOException {
        for (Charset charset : List.of(UTF_8, StandardCharsets.UTF_16LE)) {
            assertThat(readSettings(
                            "\uFEFFnode:\r\n  rack: 010\r\n  roles: [controller, data]\r\n\r\nhttp.port: 9201 # comment\r\n",
                            charset))
                    .isEqualTo(Map.of("node.rack", "010", "node.roles", "controller,data", "http.port", "9201"));
        }
        assertThat(readSettings("# only a comment\n", UTF_8)).isEmpty();
    }

    @Test
    void namesTheCauseOfAnInvalidFile() {
        assertThatThrownBy(() -> readSettings("node.name: a\nnode:\n  name: b\n", UTF_8))
                .hasMessageContaining("[node.name] appears twice");
        assertThatThrownBy(() -> readSettings("node.name=a\n", UTF_8)).hasMessageContaining("key: value");
        assertThatThrownBy(() -> readSettings("node.name:\n", UTF_8)).hasMessageContaining("[node.name] needs a value");
    }
}
