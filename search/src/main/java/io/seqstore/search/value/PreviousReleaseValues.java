package io.seqstore.search.value;

import io.seqstore.common.Json;
import io.seqstore.search.fetch.StoredDocument;
import io.seqstore.search.index.SearchField;
import io.seqstore.search.index.SearchView;
import io.seqstore.search.mapping.DynamicField;
import io.seqstore.search.mapping.FieldKind;
import io.seqstore.search.mapping.FieldMapping;
import io.seqstore.search.mapping.NumericStrings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/**
 * Gives sorts and aggregations the values of dynamic fields as release 0.3.0 indexed them, while its nodes take part in searches. That
 * release has 32 bits for a decimal, and the number itself for a {@code @timestamp} that it typed as one. Not thread-safe.
 */
public final class PreviousReleaseValues {
    private static final Conversion FLOAT_ROUNDING =
            new Conversion(ValueType.FLOAT, value -> encodeFloat(NumericUtils.sortableLongToDouble(value)));

    private static final List<Double> UNITS_PER_MILLISECOND = List.of(1e-3, 1.0, 1e3, 1e6);

    /** @param converter turns an indexed value into one of {@code type}, and keeps the order */
    record Conversion(ValueType type, LongUnaryOperator converter) {}

    private final SearchView view;
    private final Function<long[], List<StoredDocument>> documentLoader;
    private Optional<Conversion> timestampConversion = Optional.empty();
    private boolean hasSampledTimestamp;

    public PreviousReleaseValues(SearchView view, Function<long[], List<StoredDocument>> documentLoader) {
        this.view = view;
        this.documentLoader = documentLoader;
    }

    /** Returns null if both releases have the same values in {@code field}. */
    @Nullable
    Conversion findConversion(SearchField field) {
        FieldMapping mapping = field.getMapping();
        if (mapping.kind() == FieldKind.DOUBLE && mapping.typeName().equals("float")) {
            return FLOAT_ROUNDING;
        }
        if (!mapping.isTimestamp() || mapping.kind() != FieldKind.DATE) {
            return null;
        }
        if (!hasSampledTimestamp) {
            hasSampledTimestamp = true;
            timestampConversion = Optional.ofNullable(createTimestampConversion(field));
        }
        return timestampConversion.orElse(null);
    }

    private @Nullable Conversion createTimestampConversion(SearchField field) {
        DynamicField recorded = view.getCatalog().getDynamicFields().findField(FieldMapping.TIMESTAMP_NAME);
        FieldKind kind = recorded == null ? FieldKind.DATE : recorded.getType().kind();
        if ((kind != FieldKind.LONG && kind != FieldKind.FLOAT)
                || view.getCatalog().getMapping().getField(FieldMapping.TIMESTAMP_NAME) != null) {
            return null;
        }
        double unitsPerMillisecond = sampleUnit(field);
        if (kind == FieldKind.FLOAT) {
            return new Conversion(ValueType.FLOAT, millis -> encodeFloat(millis * unitsPerMillisecond));
        }
        return unitsPerMillisecond == 1
                ? null
                : new Conversion(
                        ValueType.LONG,
                        millis -> unitsPerMillisecond < 1
                                ? Math.floorDiv(millis, 1000)
                                : millis * (long) unitsPerMillisecond);
    }

    /** The index has lost the unit, so the first live timestamp is compared with its source. */
    private double sampleUnit(SearchField field) {
        try {
            for (LeafReaderContext segment : view.getReader().leaves()) {
                SortedNumericDocValues times = field.getNumericValues(segment.reader());
                Bits liveDocuments = segment.reader().getLiveDocs();
                NumericDocValues seqNos = view.getSeqNos(segment.reader());
                for (int document = 0;
                        times.cost() > 0 && document < segment.reader().maxDoc();
                        document++) {
                    if ((liveDocuments == null || liveDocuments.get(document))
                            && times.advanceExact(document)
                            && seqNos.advanceExact(document)) {
                        return findUnit(
                                times.nextValue(),
                                documentLoader
                                        .apply(new long[] {seqNos.longValue()})
                                        .getFirst());
                    }
                }
            }
            return 1;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static double findUnit(long millis, StoredDocument document) throws IOException {
        String text = Json.MAPPER
                .readTree(document.source())
                .path(FieldMapping.TIMESTAMP_NAME)
                .asText();
        double ratio = NumericStrings.isDecimal(text) ? Double.parseDouble(text) / millis : 1;
        return UNITS_PER_MILLISECOND.stream()
                .filter(unit -> Math.abs(ratio / unit - 1) < 1e-6)
                .findAny()
                .orElse(1.0);
    }

    private static long encodeFloat(double value) {
        float rounded = (float) value;
        return NumericUtils.doubleToSortableLong(Float.isFinite(rounded) ? rounded : value);
    }
}
