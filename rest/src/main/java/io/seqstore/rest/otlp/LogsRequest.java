package io.seqstore.rest.otlp;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.seqstore.common.StoreException;
import java.io.IOException;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * The records of one export request. Each document repeats its scope and resource, which are therefore held once and copied only when the
 * document is written. Not thread-safe.
 */
public final class LogsRequest {
    /** The sum over all documents. */
    static final long MAX_DOCUMENT_BYTES = 1 << 30;

    private final byte[] fragments;
    private final List<Fragment> records;
    private DataStreamName recentName = DataStreamName.UNSPECIFIED;
    private String recentNameText = recentName.formatName();
    private byte[] recentNameMember = recentName.formatMember();

    /** The range of a record's members in {@link #fragments}, with the opening brace. */
    record Fragment(int start, int end, Scope scope, DataStreamName name) {}

    /** The ranges of the members {@code scope} and {@code resource}. The second has the closing brace of the document. */
    static final class Scope {
        int start;
        int end;
        int resourceStart;
        int resourceEnd;
        DataStreamName name = DataStreamName.UNSPECIFIED;
    }

    LogsRequest(byte[] fragments, List<Fragment> records) {
        this.fragments = fragments;
        this.records = records;
        long documentBytes = 0;
        for (int index = 0; index < records.size(); index++) {
            documentBytes += getDocumentLength(index);
        }
        if (documentBytes > MAX_DOCUMENT_BYTES) {
            throw createSizeError();
        }
    }

    /**
     * Throws a 400 if any part of the body is malformed.
     *
     * @param memoryReserver charges a number of bytes, or releases them if it is negative
     */
    public static LogsRequest decodeBody(
            Encoding encoding, byte[] body, int offset, int length, LongConsumer memoryReserver, long nowMillis) {
        long nowNanos = nowMillis * 1_000_000;
        try {
            if (encoding == Encoding.PROTOBUF || length == 0) {
                ProtobufReader reader = new ProtobufReader(body, offset, length);
                return new LogsDecoder(reader, memoryReserver, length + length / 2, nowNanos).decodeRequest();
            }
            try (JsonReader reader = new JsonReader(body, offset, length, memoryReserver)) {
                return new LogsDecoder(reader, memoryReserver, length, nowNanos).decodeRequest();
            }
        } catch (IOException failure) {
            throw new StoreException(
                    400,
                    "parse_exception",
                    "invalid ExportLogsServiceRequest in " + encoding.getMediaType() + ": "
                            + (failure instanceof JsonProcessingException invalid
                                    ? invalid.getOriginalMessage()
                                    : failure.getMessage()));
        }
    }

    static StoreException createSizeError() {
        return new StoreException(
                413,
                "content_too_long_exception",
                "the documents of the request, each with its resource and scope, exceed " + MAX_DOCUMENT_BYTES
                        + " bytes");
    }

    public int getRecordCount() {
        return records.size();
    }

    public String getDataStreamName(int recordIndex) {
        selectName(records.get(recordIndex));
        return recentNameText;
    }

    public int getDocumentLength(int recordIndex) {
        Fragment record = records.get(recordIndex);
        selectName(record);
        Scope scope = record.scope;
        return (record.end - record.start)
                + recentNameMember.length
                + (scope.end - scope.start)
                + (scope.resourceEnd - scope.resourceStart);
    }

    /** Returns the end of the document in {@code target}. */
    public int copyDocument(int recordIndex, byte[] target, int offset) {
        Fragment record = records.get(recordIndex);
        selectName(record);
        int position = copyRange(fragments, record.start, record.end, target, offset);
        position = copyRange(recentNameMember, 0, recentNameMember.length, target, position);
        position = copyRange(fragments, record.scope.start, record.scope.end, target, position);
        return copyRange(fragments, record.scope.resourceStart, record.scope.resourceEnd, target, position);
    }

    private static int copyRange(byte[] source, int start, int end, byte[] target, int offset) {
        System.arraycopy(source, start, target, offset, end - start);
        return offset + end - start;
    }

    private void selectName(Fragment record) {
        DataStreamName name = record.name.withDefaults(record.scope.name);
        if (!name.equals(recentName)) {
            recentName = name;
            recentNameText = name.formatName();
            recentNameMember = name.formatMember();
        }
    }
}
