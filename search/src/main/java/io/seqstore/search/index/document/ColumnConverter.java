package io.seqstore.search.index.document;

import com.carrotsearch.hppc.ByteArrayList;
import io.seqstore.common.column.ByteStrings;
import io.seqstore.common.column.Column;
import io.seqstore.common.column.TokenKind;
import io.seqstore.common.column.ValueEncoding;
import io.seqstore.search.index.document.DocumentSink.BytesConsumer;
import io.seqstore.search.index.document.DocumentSink.NumberColumnConsumer;
import io.seqstore.search.index.document.DocumentSink.RunAppender;
import io.seqstore.search.index.document.DocumentSink.StringColumnConsumer;
import io.seqstore.search.mapping.FieldMapping;
import io.seqstore.search.mapping.ZoneNames;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Converts one column for the encoders of a field and its multi-fields. Each dictionary entry is converted once. It has no
 * rules of its own: it records what an encoder passes on, and leaves every other value to the {@link ValueIndexer}.
 */
final class ColumnConverter {
    /** The indices of the values that must not be passed to an appender. */
    final BitSet excludedValues = new BitSet();

    private final TokenKind kind;
    private final Column column;
    private final ScalarDecoder decoder;
    private final int @Nullable [] ordinals;
    private final int entryCount;
    private @Nullable StringValues verbatimStrings;

    /** An encoder whose output is kept, and not indexed. */
    static final class Recorder implements DocumentSink {
        private final ByteArrayList strings = new ByteArrayList(0);
        private long number;
        private int outputCount;
        private final ValueEncoder encoder;

        Recorder(FieldMapping field, ValueEncoder.Coercion coercion, ZoneNames zoneNames) {
            encoder = new ValueEncoder(field, this, coercion);
            encoder.setZoneNames(zoneNames);
        }

        @Override
        public LongConsumer getLongConsumer(FieldMapping field) {
            return value -> {
                number = value;
                outputCount++;
            };
        }

        @Override
        public BytesConsumer getBytesConsumer(FieldMapping field) {
            return (bytes, offset, length) -> {
                strings.add(bytes, offset, length);
                outputCount++;
            };
        }

        @Override
        public void finishDocument() {}

        private boolean recordValue(JsonScalar value) {
            outputCount = 0;
            return encoder.encodeValue(value) && outputCount == 1;
        }

        private byte[] takeStrings() {
            byte[] bytes = Arrays.copyOf(strings.buffer, strings.size() + PADDING_BYTES);
            strings.release();
            return bytes;
        }
    }

    ColumnConverter(TokenKind kind, Column column, ScalarDecoder decoder) {
        this.kind = kind;
        this.column = column;
        this.decoder = decoder;
        ordinals = column.getType() == ValueEncoding.DICTIONARY ? column.getOrdinals() : null;
        entryCount =
                ordinals == null ? column.getValueCount() : column.getStrings().getCount();
    }

    /** The encoder must accept columns. It does not cover the multi-fields. */
    RunAppender bindEncoder(ValueEncoder encoder) {
        if (!encoder.isIndexed()) {
            return (_, _, _, _) -> {};
        }
        return encoder.longs instanceof NumberColumnConsumer numbers
                ? numbers.bindColumn(convertNumbers(encoder))
                : ((StringColumnConsumer) encoder.strings).bindColumn(convertStrings(encoder));
    }

    /** Returns the length of a value without its escapes. */
    int getValueLength(int valueIndex) {
        return column.isNumeric()
                ? column.getValueLength(valueIndex)
                : getVerbatimStrings().getLength(ordinals == null ? valueIndex : ordinals[valueIndex]);
    }

    private JsonScalar decodeEntry(int entry) {
        return column.isNumeric()
                ? decoder.decodeValue(kind, column, entry)
                : decoder.decodeEntry(kind, column.getStrings(), entry);
    }

    private long[] convertNumbers(ValueEncoder encoder) {
        if (column.getType() == ValueEncoding.NUMBER
                && column.getScale() == 0
                && encoder.keepsIntegers(column.getNumbers())) {
            return column.getNumbers();
        }
        if (column.getType() == ValueEncoding.TIMESTAMP) {
            long[] instants = encoder.convertTimestamps(decodeEntry(0), column.getNumbers(), column.getScale());
            if (instants != null) {
                return instants;
            }
        }
        Recorder recorder = encoder.getRecorder();
        long[] entries = new long[entryCount];
        excludeEntries(entry -> {
            boolean isRecorded = recorder.recordValue(decodeEntry(entry));
            entries[entry] = recorder.number;
            return !isRecorded;
        });
        return ordinals == null
                ? entries
                : Arrays.stream(ordinals).mapToLong(entry -> entries[entry]).toArray();
    }

    private StringValues convertStrings(ValueEncoder encoder) {
        int maxLength = encoder.getMaxVerbatimLength();
        if (maxLength >= 0) {
            StringValues strings = getVerbatimStrings();
            if (maxLength < Integer.MAX_VALUE) {
                excludeEntries(entry -> strings.getLength(entry) > maxLength);
            }
            return strings;
        }
        Recorder recorder = encoder.getRecorder();
        int[] bounds = new int[2 * entryCount];
        excludeEntries(entry -> {
            bounds[2 * entry] = recorder.strings.size();
            boolean isRecorded = recorder.recordValue(decodeEntry(entry));
            bounds[2 * entry + 1] = recorder.strings.size();
            return !isRecorded;
        });
        return new StringValues(recorder.takeStrings(), bounds, ordinals);
    }

    private StringValues getVerbatimStrings() {
        if (verbatimStrings == null) {
            ByteStrings strings = column.getStrings();
            verbatimStrings = column.isNumeric() || (column.getType() != ValueEncoding.HEX && strings.hasEscapes())
                    ? decodeStrings()
                    : new StringValues(strings.getBytes(), strings.getBounds(), ordinals);
        }
        return verbatimStrings;
    }

    private StringValues decodeStrings() {
        ByteArrayList bytes = new ByteArrayList(column.getStrings().countBytes() + DocumentSink.PADDING_BYTES);
        int[] bounds = new int[2 * entryCount];
        for (int entry = 0; entry < entryCount; entry++) {
            JsonScalar value = decodeEntry(entry);
            bounds[2 * entry] = bytes.size();
            bytes.add(value.bytes, value.offset, value.length);
            bounds[2 * entry + 1] = bytes.size();
        }
        bytes.ensureCapacity(bytes.size() + DocumentSink.PADDING_BYTES);
        return new StringValues(bytes.buffer, bounds, ordinals);
    }

    /** Tests each entry once, in order. */
    private void excludeEntries(IntPredicate isExcluded) {
        BitSet entries = ordinals == null ? excludedValues : new BitSet(0);
        for (int entry = 0; entry < entryCount; entry++) {
            if (isExcluded.test(entry)) {
                entries.set(entry);
            }
        }
        if (ordinals != null && !entries.isEmpty()) {
            for (int index = 0; index < ordinals.length; index++) {
                if (entries.get(ordinals[index])) {
                    excludedValues.set(index);
                }
            }
        }
    }
}
