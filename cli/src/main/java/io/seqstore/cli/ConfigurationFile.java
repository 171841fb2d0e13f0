package io.seqstore.cli;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.yaml.YAMLFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.StringJoiner;
import org.yaml.snakeyaml.reader.UnicodeReader;

/** Reads node settings from YAML with nested or dotted keys. Values keep their text, so rack {@code 010} stays {@code 010}. */
final class ConfigurationFile {
    private ConfigurationFile() {}

    static Map<String, String> readSettings(Path file) throws IOException {
        Map<String, String> settings = new LinkedHashMap<>();
        try (JsonParser parser = new YAMLFactory().createParser(new UnicodeReader(Files.newInputStream(file)))) {
            while (parser.nextToken() != null) {
                if (parser.currentToken() != JsonToken.START_OBJECT) {
                    throw new IllegalArgumentException(
                            "expected lines of the form \"key: value\", found [" + parser.getText() + "]");
                }
                readValue(parser, "", settings);
            }
        } catch (JsonProcessingException e) {
            throw new IOException(file + " is not valid UTF-8 YAML: " + e.getOriginalMessage(), e);
        } catch (IllegalArgumentException e) {
            throw new IOException(file + ": " + e.getMessage(), e);
        }
        return settings;
    }

    private static void readValue(JsonParser parser, String key, Map<String, String> settings) throws IOException {
        if (parser.currentToken() == JsonToken.START_OBJECT) {
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                parser.nextToken();
                readValue(parser, key.isEmpty() ? name : key + "." + name, settings);
            }
            return;
        }
        StringJoiner value = new StringJoiner(",");
        if (parser.currentToken() == JsonToken.START_ARRAY) {
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                value.add(readScalar(parser, key));
            }
        } else {
            value.add(readScalar(parser, key));
        }
        if (settings.put(key, value.toString()) != null) {
            throw new IllegalArgumentException("setting [" + key + "] appears twice");
        }
    }

    private static String readScalar(JsonParser parser, String key) throws IOException {
        String text = parser.getValueAsString();
        if (text == null) {
            throw new IllegalArgumentException("setting [" + key + "] needs a value or a list of values");
        }
        return text;
    }
}
