package io.seqstore.cli.ingest;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.search.mapping.DateFormat;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;

/** Turns the lines of one file into documents: a JSON object stays as it is, and any other line becomes a {@code message}. */
final class LogFileReader {
    /** An unpaired surrogate, which the decoder substitutes for invalid bytes and never yields for valid ones. */
    private static final char INVALID_BYTES = Character.MAX_LOW_SURROGATE;

    private static final int MAX_LINE_LENGTH = 16 << 20;

    /** A text with more than one run of NUL characters per this many characters is binary, UTF-16 or UTF-32. */
    private static final int MIN_CHARACTERS_PER_NUL = 16;

    /** Concatenated files have a byte order mark at the start of inner lines, and a crash leaves NUL characters. */
    private static final Pattern LEADING_PADDING = Pattern.compile("^[\\x00\uFEFF]+");

    private static final Pattern MULTILINE_JSON_START = Pattern.compile("[\\[{]|\\[\\s*\\{\\s*(\".*)?", Pattern.DOTALL);

    /** How lines are interpreted. */
    enum LineFormat {
        AUTO,
        NDJSON,
        TEXT
    }

    /** A document, with the {@code file:line} that it came from. */
    record SourceLine(String location, String json) {}

    private final BufferedReader reader;
    private final String fileName;
    private final Charset charset;
    private final LineFormat format;
    private final IngestProgress progress;
    private long lineNumber;
    private boolean foundContent;
    private boolean foundTimestamp;
    private long jsonLineCount;
    private long textLineCount;

    LogFileReader(
            InputStream input, String fileName, Charset defaultCharset, LineFormat format, IngestProgress progress)
            throws IOException {
        BufferedInputStream buffered = new BufferedInputStream(input, 1 << 16);
        buffered.mark(2);
        boolean gzipped = Arrays.equals(buffered.readNBytes(2), new byte[] {0x1F, (byte) 0x8B});
        buffered.reset();
        // Unlike the decoder of the JDK, this one fails if a member is followed by anything but another member.
        BOMInputStream text = BOMInputStream.builder()
                .setInputStream(
                        gzipped
                                ? new GzipCompressorInputStream(buffered, /* decompressConcatenated= */ true)
                                : buffered)
                .setByteOrderMarks(
                        ByteOrderMark.UTF_8,
                        ByteOrderMark.UTF_16LE,
                        ByteOrderMark.UTF_16BE,
                        ByteOrderMark.UTF_32LE,
                        ByteOrderMark.UTF_32BE)
                .get();
        this.charset = text.hasBOM() ? Charset.forName(text.getBOMCharsetName()) : defaultCharset;
        this.reader = new BufferedReader(
                new LineTruncatingReader(
                        new InputStreamReader(
                                text,
                                charset.newDecoder()
                                        .onMalformedInput(CodingErrorAction.REPLACE)
                                        .onUnmappableCharacter(CodingErrorAction.REPLACE)
                                        .replaceWith(String.valueOf(INVALID_BYTES))),
                        MAX_LINE_LENGTH + 1),
                1 << 16);
        this.fileName = fileName;
        this.format = format;
        this.progress = progress;
    }

    /** Returns the next document, or null at the end. It skips blank lines, and reports invalid ones as rejected. */
    @Nullable
    SourceLine readDocument() throws IOException {
        for (String line = reader.readLine(); line != null; line = reader.readLine()) {
            String location = fileName + ":" + ++lineNumber;
            if (line.length() > MAX_LINE_LENGTH) {
                progress.rejectLine(location, "the line has more than " + MAX_LINE_LENGTH + " characters");
                continue;
            }
            String content = removePadding(line);
            if (!foundContent && !content.isBlank() && format != LineFormat.TEXT) {
                checkFirstLine(line);
            }
            String json = content.isBlank() ? null : convertLine(content, location);
            if (json != null) {
                return new SourceLine(location, json);
            }
        }
        if (jsonLineCount > 0 && textLineCount > 0) {
            progress.printNotice(
                    fileName,
                    textLineCount + " lines are not JSON objects and become plain text; --format ndjson rejects them");
        }
        return null;
    }

    private static String removePadding(String line) {
        String content = LEADING_PADDING.matcher(line).replaceFirst("");
        return content.endsWith("\0") ? content.substring(0, content.length() - 1) : content;
    }

    private @Nullable String convertLine(String line, String location) throws IOException {
        String stripped = line.strip();
        foundContent = true;
        if (line.codePoints().anyMatch(codePoint -> codePoint == INVALID_BYTES)) {
            progress.rejectLine(
                    location, "the line is not valid " + charset + "; name the file's encoding with --encoding");
            return null;
        }
        if (format == LineFormat.NDJSON || (format == LineFormat.AUTO && stripped.startsWith("{"))) {
            String syntaxError = validateObject(stripped, location);
            if (syntaxError == null) {
                jsonLineCount++;
                return stripped;
            }
            if (format == LineFormat.NDJSON) {
                progress.rejectLine(location, "invalid JSON: " + syntaxError);
                return null;
            }
            progress.printNotice(location, "stored as plain text, because it is invalid JSON: " + syntaxError);
        }
        textLineCount++;
        ObjectNode document = Json.MAPPER
                .createObjectNode()
                .put("@timestamp", Instant.now().truncatedTo(ChronoUnit.MILLIS).toString())
                .put("message", line);
        document.putObject("log").put("line", lineNumber).putObject("file").put("path", fileName);
        return document.toString();
    }

    private static void checkFirstLine(String line) throws IOException {
        if (MULTILINE_JSON_START.matcher(removePadding(line).strip()).matches()) {
            throw new IOException(
                    "it is a JSON array or indented JSON, not one object per line; convert it with jq -c, or pass --format text");
        }
        long nulCount = line.chars().filter(character -> character == 0).count();
        if (nulCount > 1 && nulCount * MIN_CHARACTERS_PER_NUL > line.length()) {
            throw new IOException(
                    "it has many NUL bytes, so it is binary or UTF-16 without a byte order mark; pass --encoding or --format text");
        }
    }

    /** Returns the syntax error of {@code line}, or null if it is one JSON object. */
    private @Nullable String validateObject(String line, String location) throws IOException {
        try (JsonParser parser = Json.MAPPER.createParser(line)) {
            boolean isObject = parser.nextToken() == JsonToken.START_OBJECT;
            while (isObject && parser.nextToken() == JsonToken.FIELD_NAME) {
                if (parser.nextToken() == JsonToken.VALUE_STRING
                        && parser.currentName().equals("@timestamp")) {
                    checkFirstTimestamp(parser, location);
                }
                parser.skipChildren();
            }
            return isObject && parser.nextToken() == null ? null : "expected exactly one object";
        } catch (JsonProcessingException e) {
            return e.getOriginalMessage();
        }
    }

    private void checkFirstTimestamp(JsonParser parser, String location) throws IOException {
        if (!foundTimestamp && DateFormat.DEFAULT_TIMESTAMP.tryParse(parser.getText(), ZoneOffset.UTC, false) == null) {
            progress.printNotice(
                    location,
                    "@timestamp [" + parser.getText()
                            + "] has no known format, so time ranges match it reliably only if the index"
                            + " maps it as a date with that format");
        }
        foundTimestamp = true;
    }
}
