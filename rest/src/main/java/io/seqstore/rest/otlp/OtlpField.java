package io.seqstore.rest.otlp;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED32;
import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The fields of {@code ExportLogsServiceRequest} and of the messages in it, by their names in the protocol. */
enum OtlpField {
    RESOURCE_LOGS,
    RESOURCE,
    SCOPE_LOGS,
    SCOPE,
    LOG_RECORDS,
    SCHEMA_URL,
    NAME,
    VERSION,
    ATTRIBUTES,
    DROPPED_ATTRIBUTES_COUNT(WIRETYPE_VARINT),
    TIME_UNIX_NANO(WIRETYPE_FIXED64),
    OBSERVED_TIME_UNIX_NANO(WIRETYPE_FIXED64),
    SEVERITY_NUMBER(WIRETYPE_VARINT),
    SEVERITY_TEXT,
    BODY,
    FLAGS(WIRETYPE_FIXED32),
    TRACE_ID,
    SPAN_ID,
    EVENT_NAME,
    KEY,
    VALUE,
    VALUES,
    STRING_VALUE,
    BOOL_VALUE(WIRETYPE_VARINT),
    INT_VALUE(WIRETYPE_VARINT),
    DOUBLE_VALUE(WIRETYPE_FIXED64),
    ARRAY_VALUE,
    KVLIST_VALUE,
    BYTES_VALUE;

    private final int wireType;

    OtlpField() {
        this(WIRETYPE_LENGTH_DELIMITED);
    }

    OtlpField(int wireType) {
        this.wireType = wireType;
    }

    boolean isRepeated() {
        return this == RESOURCE_LOGS
                || this == SCOPE_LOGS
                || this == LOG_RECORDS
                || this == ATTRIBUTES
                || this == VALUES;
    }

    String getJsonName() {
        return Pattern.compile("_(.)")
                .matcher(name().toLowerCase(Locale.ROOT))
                .replaceAll(match -> match.group(1).toUpperCase(Locale.ROOT));
    }

    /** The fields of one message, by protobuf tag and by JSON name. */
    static final class MessageType {
        static final MessageType REQUEST = new MessageType(RESOURCE_LOGS);
        static final MessageType RESOURCE_LOGS_MESSAGE = new MessageType(RESOURCE, SCOPE_LOGS, SCHEMA_URL);
        static final MessageType RESOURCE_MESSAGE = new MessageType(ATTRIBUTES, DROPPED_ATTRIBUTES_COUNT);
        static final MessageType SCOPE_LOGS_MESSAGE = new MessageType(SCOPE, LOG_RECORDS, SCHEMA_URL);
        static final MessageType SCOPE_MESSAGE = new MessageType(NAME, VERSION, ATTRIBUTES, DROPPED_ATTRIBUTES_COUNT);
        static final MessageType LOG_RECORD = new MessageType(
                TIME_UNIX_NANO,
                SEVERITY_NUMBER,
                SEVERITY_TEXT,
                null,
                BODY,
                ATTRIBUTES,
                DROPPED_ATTRIBUTES_COUNT,
                FLAGS,
                TRACE_ID,
                SPAN_ID,
                OBSERVED_TIME_UNIX_NANO,
                EVENT_NAME);
        static final MessageType KEY_VALUE = new MessageType(KEY, VALUE);
        static final MessageType ANY_VALUE = new MessageType(
                STRING_VALUE, BOOL_VALUE, INT_VALUE, DOUBLE_VALUE, ARRAY_VALUE, KVLIST_VALUE, BYTES_VALUE);

        /** {@code ArrayValue} and {@code KeyValueList}. */
        static final MessageType VALUE_LIST = new MessageType(VALUES);

        private final @Nullable OtlpField[] fieldsByTag = new OtlpField[128];
        private final Map<String, OtlpField> fieldsByName = new HashMap<>();

        /** @param fields in the order of their numbers, from 1; null for a reserved number */
        private MessageType(@Nullable OtlpField... fields) {
            for (int index = 0; index < fields.length; index++) {
                OtlpField field = fields[index];
                if (field != null) {
                    fieldsByTag[(index + 1) << 3 | field.wireType] = field;
                    fieldsByName.put(field.getJsonName(), field);
                    // Unknown names must be ignored, which would silently discard the records of such a sender.
                    fieldsByName.put(field.name().toLowerCase(Locale.ROOT), field);
                }
            }
        }

        @Nullable
        OtlpField findField(int tag) {
            return tag >= 0 && tag < fieldsByTag.length ? fieldsByTag[tag] : null;
        }

        @Nullable
        OtlpField findField(String name) {
            return fieldsByName.get(name);
        }
    }
}
