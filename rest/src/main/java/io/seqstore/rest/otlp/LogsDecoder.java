package io.seqstore.rest.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.common.Json;
import io.seqstore.common.column.bytes.Timestamps;
import io.seqstore.rest.otlp.LogsRequest.Fragment;
import io.seqstore.rest.otlp.LogsRequest.Scope;
import io.seqstore.rest.otlp.OtlpField.MessageType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Converts each record, scope and resource of a request to its JSON fragment, in Elasticsearch's OpenTelemetry layout. Fields may
 * come in any order, so a message is written when it ends.
 */
final class LogsDecoder {
    /** The objects of a fragment and of its scope, with a data stream name. */
    private static final int MEMORY_BYTES_PER_RECORD = 128;

    private static final int MEMORY_BYTES_PER_NAME = 1024;
    private static final int RESERVATION_STEP_RECORDS = 64;

    /** A name keeps only 100 bytes of its value, which lie within these even if each character is escaped. */
    private static final int MAX_NAME_VALUE_BYTES = 4096;

    private static final byte[] TYPE_KEY = encodeText("'data_stream.type':");
    private static final byte[] DATASET_KEY = encodeText("'data_stream.dataset':");
    private static final byte[] NAMESPACE_KEY = encodeText("'data_stream.namespace':");
    private static final byte[] EVENT_NAME_KEY = encodeText("'event.name':");
    private static final byte[] TIMESTAMP = encodeText("{'@timestamp':");
    private static final byte[] OBSERVED_TIMESTAMP = encodeKey("observed_timestamp");
    private static final byte[] SEVERITY_TEXT = encodeKey("severity_text");
    private static final byte[] SEVERITY_NUMBER = encodeKey("severity_number");
    private static final byte[] TRACE_ID = encodeKey("trace_id");
    private static final byte[] SPAN_ID = encodeKey("span_id");
    private static final byte[] FLAGS = encodeKey("flags");
    private static final byte[] EVENT_NAME = encodeKey("event_name");
    private static final byte[] ATTRIBUTES = encodeKey("attributes");
    private static final byte[] DROPPED_COUNT = encodeKey("dropped_attributes_count");
    private static final byte[] SCHEMA_URL = encodeKey("schema_url");
    private static final byte[] NAME = encodeKey("name");
    private static final byte[] VERSION = encodeKey("version");
    private static final byte[] SCOPE = encodeKey("scope");
    private static final byte[] RESOURCE = encodeKey("resource");
    private static final byte[] TEXT_BODY = encodeText(",'body':{'text':");
    private static final byte[] STRUCTURED_BODY = encodeText(",'body':{'structured':");
    private static final byte[] ARRAY_BODY = encodeText(",'body':{'structured':{'value':");

    private final MessageReader reader;
    private final ValueDecoder values;
    private final LongConsumer memoryReserver;
    private final long receiveTimeNanos;
    private final Timestamps timestamps = new Timestamps();
    private final JsonBuffer output;
    private final List<Fragment> records = new ArrayList<>();

    // The parts of the messages that are being read.
    private final Origin resource;
    private final Origin scope;
    private final Attributes recordAttributes;
    private final JsonBuffer severityText;
    private final JsonBuffer traceId;
    private final JsonBuffer spanId;
    private final JsonBuffer eventName;
    private final JsonBuffer body;

    /** @param receiveTimeNanos the observed time of a record that has none */
    LogsDecoder(MessageReader reader, LongConsumer memoryReserver, int expectedBytes, long receiveTimeNanos) {
        this.reader = reader;
        this.memoryReserver = memoryReserver;
        this.receiveTimeNanos = receiveTimeNanos;
        values = new ValueDecoder(reader);
        output = new JsonBuffer(memoryReserver);
        output.ensureFreeBytes(expectedBytes);
        resource = new Origin();
        scope = new Origin();
        recordAttributes = new Attributes();
        severityText = new JsonBuffer(memoryReserver);
        traceId = new JsonBuffer(memoryReserver);
        spanId = new JsonBuffer(memoryReserver);
        eventName = new JsonBuffer(memoryReserver);
        body = new JsonBuffer(memoryReserver);
    }

    private static byte[] encodeKey(String name) {
        return encodeText(",'" + name + "':");
    }

    private static byte[] encodeText(String json) {
        return json.replace('\'', '"').getBytes(UTF_8);
    }

    LogsRequest decodeRequest() throws IOException {
        while (reader.nextField(MessageType.REQUEST) != null) {
            decodeResourceLogs();
        }
        return new LogsRequest(output.getBytes(), records);
    }

    private void decodeResourceLogs() throws IOException {
        List<Scope> scopes = new ArrayList<>();
        resource.clear();
        reader.enterMessage();
        for (OtlpField field; (field = reader.nextField(MessageType.RESOURCE_LOGS_MESSAGE)) != null; ) {
            switch (field) {
                case RESOURCE -> resource.readMessage(MessageType.RESOURCE_MESSAGE);
                case SCOPE_LOGS -> decodeScopeLogs(scopes);
                default -> reader.copyString(resource.schemaUrl.truncate(0));
            }
        }
        if (!scopes.isEmpty()) {
            int start = output.getLength();
            resource.writeMember(RESOURCE);
            output.appendByte('}');
            for (Scope member : scopes) {
                member.resourceStart = start;
                member.resourceEnd = output.getLength();
                member.name = member.name.withDefaults(resource.attributes.name);
            }
        }
    }

    /** Adds the scope to {@code scopes} if it has records. */
    private void decodeScopeLogs(List<Scope> scopes) throws IOException {
        Scope result = new Scope();
        int earlierRecordCount = records.size();
        scope.clear();
        reader.enterMessage();
        for (OtlpField field; (field = reader.nextField(MessageType.SCOPE_LOGS_MESSAGE)) != null; ) {
            switch (field) {
                case SCOPE -> scope.readMessage(MessageType.SCOPE_MESSAGE);
                case LOG_RECORDS -> decodeRecord(result);
                default -> reader.copyString(scope.schemaUrl.truncate(0));
            }
        }
        if (records.size() > earlierRecordCount) {
            result.start = output.getLength();
            scope.writeMember(SCOPE);
            result.end = output.getLength();
            result.name = scope.attributes.name;
            scopes.add(result);
        }
    }

    private void decodeRecord(Scope owner) throws IOException {
        long timeNanos = 0;
        long observedTimeNanos = 0;
        long severityNumber = 0;
        long flags = 0;
        ValueDecoder.Shape bodyShape = ValueDecoder.Shape.NULL;
        recordAttributes.clear();
        severityText.truncate(0);
        traceId.truncate(0);
        spanId.truncate(0);
        eventName.truncate(0);
        reader.enterMessage();
        for (OtlpField field; (field = reader.nextField(MessageType.LOG_RECORD)) != null; ) {
            switch (field) {
                case TIME_UNIX_NANO -> timeNanos = reader.readInteger();
                case OBSERVED_TIME_UNIX_NANO -> observedTimeNanos = reader.readInteger();
                case SEVERITY_NUMBER -> severityNumber = reader.readInteger();
                case FLAGS -> flags = reader.readInteger();
                case SEVERITY_TEXT -> reader.copyString(severityText.truncate(0));
                case EVENT_NAME -> reader.copyString(eventName.truncate(0));
                case TRACE_ID -> reader.copyId(traceId.truncate(0));
                case SPAN_ID -> reader.copyId(spanId.truncate(0));
                case BODY -> bodyShape = values.appendValue(body.truncate(0));
                default -> recordAttributes.readField(field);
            }
        }
        int start = output.getLength();
        observedTimeNanos = observedTimeNanos != 0 ? observedTimeNanos : receiveTimeNanos;
        output.appendBytes(TIMESTAMP).appendTimestamp(timestamps, timeNanos != 0 ? timeNanos : observedTimeNanos);
        output.appendBytes(OBSERVED_TIMESTAMP).appendTimestamp(timestamps, observedTimeNanos);
        writeString(SEVERITY_TEXT, severityText);
        writeInteger(SEVERITY_NUMBER, severityNumber);
        writeId(TRACE_ID, traceId);
        writeId(SPAN_ID, spanId);
        writeInteger(FLAGS, flags);
        writeString(EVENT_NAME, isEmptyString(eventName) ? recordAttributes.eventName : eventName);
        recordAttributes.writeMembers();
        switch (bodyShape) {
            case NULL -> {}
            case SCALAR -> output.appendBytes(TEXT_BODY).appendBytes(body).appendByte('}');
            case OBJECT, ARRAY_OF_OBJECTS ->
                output.appendBytes(STRUCTURED_BODY).appendBytes(body).appendByte('}');
            case OTHER_ARRAY ->
                output.appendBytes(ARRAY_BODY).appendBytes(body).appendByte('}').appendByte('}');
        }
        if (records.size() % RESERVATION_STEP_RECORDS == 0) {
            memoryReserver.accept((long) RESERVATION_STEP_RECORDS * MEMORY_BYTES_PER_RECORD);
        }
        records.add(new Fragment(start, output.getLength(), owner, recordAttributes.name));
    }

    private static boolean isEmptyString(JsonBuffer string) {
        return string.getLength() <= 2;
    }

    private void writeString(byte[] key, JsonBuffer string) {
        if (!isEmptyString(string)) {
            output.appendBytes(key).appendBytes(string);
        }
    }

    private void writeInteger(byte[] key, long value) {
        if (value != 0) {
            output.appendBytes(key).appendInteger(value);
        }
    }

    /** An id of only zeros stands for none. */
    private void writeId(byte[] key, JsonBuffer id) {
        for (int position = 1; position < id.getLength() - 1; position++) {
            if (id.getBytes()[position] != '0') {
                writeString(key, id);
                return;
            }
        }
    }

    /** The attributes of one message. Those that name its data stream are stored only in {@code data_stream}. */
    private final class Attributes {
        final JsonBuffer members = new JsonBuffer(memoryReserver);
        final JsonBuffer eventName = new JsonBuffer(memoryReserver);
        DataStreamName name = DataStreamName.UNSPECIFIED;
        long droppedCount;

        /** The last changes of {@link #name}, since consecutive records usually repeat them. */
        private final NameChange[] recentChanges = new NameChange[2];

        private record NameChange(DataStreamName before, byte[] value, DataStreamName after) {}

        void clear() {
            members.truncate(0);
            eventName.truncate(0);
            name = DataStreamName.UNSPECIFIED;
            droppedCount = 0;
        }

        void readField(OtlpField field) throws IOException {
            if (field == OtlpField.DROPPED_ATTRIBUTES_COUNT) {
                droppedCount = reader.readInteger();
                return;
            }
            int start = members.getLength();
            int keyStart = members.appendByte(start == 0 ? '{' : ',').getLength();
            int valueStart = values.appendMember(members);
            if (members.getBytes()[valueStart] != '"') {
                return;
            }
            boolean isDataset = members.matchRange(keyStart, valueStart, DATASET_KEY);
            if (isDataset || members.matchRange(keyStart, valueStart, NAMESPACE_KEY)) {
                changeName(isDataset, valueStart);
                members.truncate(start);
            } else if (members.matchRange(keyStart, valueStart, TYPE_KEY)) {
                members.truncate(start);
            } else if (members.matchRange(keyStart, valueStart, EVENT_NAME_KEY)) {
                eventName.truncate(0).appendBytes(members.getBytes(), valueStart, members.getLength() - valueStart);
            }
        }

        private void changeName(boolean isDataset, int valueStart) throws IOException {
            members.truncateString(valueStart, MAX_NAME_VALUE_BYTES);
            NameChange change = recentChanges[isDataset ? 0 : 1];
            int end = members.getLength();
            if (change == null || !change.before.equals(name) || !members.matchRange(valueStart, end, change.value)) {
                memoryReserver.accept(MEMORY_BYTES_PER_NAME);
                byte[] value = Arrays.copyOfRange(members.getBytes(), valueStart, end);
                String text = Json.MAPPER.readValue(value, String.class);
                change = new NameChange(name, value, isDataset ? name.withDataset(text) : name.withNamespace(text));
                recentChanges[isDataset ? 0 : 1] = change;
            }
            name = change.after;
        }

        void writeMembers() {
            if (members.getLength() > 0) {
                output.appendBytes(ATTRIBUTES).appendBytes(members).appendByte('}');
            }
            writeInteger(DROPPED_COUNT, droppedCount);
        }
    }

    /** A resource or a scope. */
    private final class Origin {
        final Attributes attributes = new Attributes();
        final JsonBuffer schemaUrl = new JsonBuffer(memoryReserver);
        final JsonBuffer name = new JsonBuffer(memoryReserver);
        final JsonBuffer version = new JsonBuffer(memoryReserver);

        void clear() {
            attributes.clear();
            schemaUrl.truncate(0);
            name.truncate(0);
            version.truncate(0);
        }

        void readMessage(MessageType type) throws IOException {
            reader.enterMessage();
            for (OtlpField field; (field = reader.nextField(type)) != null; ) {
                switch (field) {
                    case NAME -> reader.copyString(name.truncate(0));
                    case VERSION -> reader.copyString(version.truncate(0));
                    default -> attributes.readField(field);
                }
            }
        }

        /** Writes nothing if every field is empty. */
        void writeMember(byte[] key) {
            int start = output.getLength();
            int valueStart = output.appendBytes(key).getLength();
            writeString(SCHEMA_URL, schemaUrl);
            writeString(NAME, name);
            writeString(VERSION, version);
            attributes.writeMembers();
            if (output.getLength() == valueStart) {
                output.truncate(start);
            } else {
                // It replaces the comma of the first member.
                output.getBytes()[valueStart] = '{';
                output.appendByte('}');
            }
        }
    }
}
