package io.seqstore.node.esql;

import static java.util.Objects.requireNonNull;

import io.seqstore.search.fetch.StoredDocument;
import io.seqstore.search.index.SearchField;
import io.seqstore.search.index.segment.SegmentLeaf;
import io.seqstore.search.mapping.FieldKind;
import io.seqstore.search.mapping.FieldMapping;
import io.seqstore.search.mapping.MappedFields;
import io.seqstore.search.query.QueryContext;
import io.seqstore.search.query.SegmentMatches;
import io.seqstore.search.query.parse.QueryParser;
import io.seqstore.search.value.DocumentBatch;
import io.seqstore.search.value.ValueColumn;
import io.seqstore.search.value.ValueSource;
import io.seqstore.search.value.ValueType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Terms;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Reads the stored variables of one shard's documents: from doc values, from sources, or by running a query. Not thread-safe. */
final class DocumentReader {
    private final QueryContext context;
    private final Evaluation evaluation;
    private final StoredValueReader sources;
    private final Map<Variable, VariableReader> readers = new HashMap<>();
    private final List<TermDictionary> dictionaries = new ArrayList<>();
    private final DocumentBatch batch = new DocumentBatch();
    private @Nullable LeafReaderContext segment;
    private boolean isSparse;

    private interface BlockReader {
        CellBlock readBlock(int[] documents, Page page) throws IOException;

        /** Returns null unless the blocks have ordinals. */
        default @Nullable TermDictionary getDictionary() {
            return null;
        }
    }

    private interface SegmentOpener {
        BlockReader openSegment(LeafReaderContext segment) throws IOException;
    }

    /** Opens a segment when the variable is first read in it. */
    private static final class VariableReader {
        final SegmentOpener opener;

        @Nullable
        BlockReader current;

        VariableReader(SegmentOpener opener) {
            this.opener = opener;
        }
    }

    DocumentReader(
            List<Variable> variables,
            QueryContext context,
            Function<long[], List<StoredDocument>> documentLoader,
            Evaluation evaluation)
            throws IOException {
        this.context = context;
        this.evaluation = evaluation;
        sources = new StoredValueReader(context, documentLoader);
        for (Variable variable : variables) {
            readers.put(
                    variable,
                    new VariableReader(
                            variable.field != null ? createOpener(variable.field) : createQueryOpener(variable)));
        }
        readers.put(
                StoredValueReader.DOCUMENT,
                new VariableReader(opened -> (documents, page) -> sources.readDocuments(opened, documents, page)));
    }

    /** @param readsFewDocuments whether reading their sources costs less than building the terms that the segment does not store */
    void openSegment(LeafReaderContext newSegment, boolean readsFewDocuments) {
        segment = newSegment;
        isSparse = readsFewDocuments;
    }

    /** Ends the use of the segment's blocks. */
    void closeSegment() throws IOException {
        for (TermDictionary dictionary : dictionaries) {
            dictionary.close();
        }
        dictionaries.clear();
        readers.values().forEach(reader -> reader.current = null);
    }

    CellBlock readBlock(Variable variable, int[] documents, Page page) {
        try {
            return getBlockReader(variable).readBlock(documents, page);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns null unless the variable's blocks in the open segment have ordinals. */
    @Nullable
    TermDictionary findDictionary(Variable variable) throws IOException {
        return getBlockReader(variable).getDictionary();
    }

    private BlockReader getBlockReader(Variable variable) throws IOException {
        VariableReader reader = requireNonNull(readers.get(variable));
        if (reader.current == null) {
            reader.current = reader.opener.openSegment(requireNonNull(segment));
        }
        return reader.current;
    }

    private SegmentOpener createQueryOpener(Variable variable) throws IOException {
        Weight weight = context.createWeight(
                new QueryParser(context.getNowMillis()).parseQuery(variable.query), ScoreMode.COMPLETE_NO_SCORES);
        context.reserveBytes(context.getMaxSegmentSize() / Byte.SIZE);
        return opened -> {
            FixedBitSet matches = new SegmentMatches(context, opened, weight).toBitSet();
            return (documents, _) -> CellBlock.ofNumbers(
                    DataType.BOOLEAN,
                    documents.length,
                    null,
                    Arrays.stream(documents)
                            .mapToLong(document -> matches.get(document) ? 1 : 0)
                            .toArray(),
                    null);
        };
    }

    private SegmentOpener createOpener(Field field) {
        String name = field.name();
        DataType type = field.type();
        if (name.equals(Field.ID) || name.equals(Field.VERSION)) {
            return _ -> (_, page) -> StoredValueReader.selectCells(name, type, page);
        }
        SearchField stored = type == DataType.UNSUPPORTED || name.equals(Field.INDEX) ? null : findField(name);
        if (stored == null) {
            Object cell = name.equals(Field.INDEX) ? context.getIndex().name() : null;
            return _ -> (_, page) -> CellBlock.ofConstant(type, cell, page);
        }
        if (!type.isString() && stored.isFlattenedKey()) {
            return createConvertedKeyOpener(field, stored);
        }
        if (!type.isString() && stored.isUntyped()) {
            // A field past the limit of this index has no doc values.
            sources.addField(name, stored);
            return _ -> (_, page) -> FieldConversions.parseTexts(
                    field, StoredValueReader.selectCells(name, DataType.KEYWORD, page), evaluation);
        }
        if (!type.isString() || MappedFields.isMetadataName(name)) {
            return createColumnOpener(field, name);
        }
        sources.addField(name, stored);
        SearchField keyword = findCompleteKeyword(stored);
        SegmentOpener columnOpener = keyword == null ? null : createColumnOpener(field, keyword.getName());
        return opened -> {
            if (keyword != null
                    && columnOpener != null
                    && (!isSparse || hasStoredTerms(keyword, opened.reader()) || !equalsSource(keyword))) {
                return columnOpener.openSegment(opened);
            }
            return isSparse
                    ? (_, page) -> StoredValueReader.selectCells(name, type, page)
                    : (documents, page) -> sources.readField(field, opened, documents, page);
        };
    }

    /** The column has the type of another field with the name of the flattened {@code key}. */
    private SegmentOpener createConvertedKeyOpener(Field field, SearchField key) {
        if (!context.getView().getFields().hasFlattenedKey(key.getName())) {
            return _ -> (_, page) -> CellBlock.ofConstant(field.type(), null, page);
        }
        SegmentOpener keywordOpener = createOpener(field.toUnindexed(DataType.KEYWORD));
        return opened -> {
            BlockReader keywords = keywordOpener.openSegment(opened);
            return (documents, page) ->
                    FieldConversions.parseTexts(field, keywords.readBlock(documents, page), evaluation);
        };
    }

    private @Nullable SearchField findField(String name) {
        return context.getView().getCatalog().hasPrecedingKey(name)
                ? context.resolveVariants(name).getFirst()
                : context.getView().getField(name);
    }

    /** Returns whether the values of {@code keyword} follow from each source and the current mapping. */
    private boolean equalsSource(SearchField keyword) {
        return keyword.getMapping().getConstantValue() == null
                && context.getView().getCatalog().hasOriginalDefinition(keyword.getName());
    }

    /** Returns the field or multi-field whose doc values have all values of the string {@code field}, or null. */
    private @Nullable SearchField findCompleteKeyword(SearchField field) {
        if (field.getMapping().isAggregatable()) {
            return field;
        }
        FieldMapping keyword = field.getKind() == FieldKind.TEXT && !field.isUntyped()
                ? Field.findKeyword(field.getMapping(), context.getView().getCatalog())
                : null;
        return keyword == null
                        || context.getView().getFields().hasIgnoredValues(keyword.name())
                        || Field.hasMemberField(
                                keyword.name(), context.getView().getCatalog())
                ? null
                : context.getView().getField(keyword.name());
    }

    /** A tail has to invert a field first, and a hashed keyword is restored from all sources of its segment. */
    private static boolean hasStoredTerms(SearchField keyword, LeafReader reader) throws IOException {
        Terms terms = reader.terms(keyword.getIndexedName());
        return terms == null || (reader instanceof SegmentLeaf && terms.size() >= 0);
    }

    private SegmentOpener createColumnOpener(Field field, String name) {
        DataType type = field.type();
        ValueSource source = ValueSource.resolve(context, name, ValueType.STRING);
        context.reserveBytes(12L * Page.CAPACITY);
        boolean convertsToUnsigned = type == DataType.UNSIGNED_LONG && source.getType() != ValueType.UNSIGNED_LONG;
        ValueColumn column = convertsToUnsigned
                ? ValueColumn.ofExactValues(source)
                : new ValueColumn(type == DataType.DOUBLE ? source.withType(ValueType.DOUBLE) : source);
        boolean scalesDates = type == DataType.DATE_NANOS && source.getType() == ValueType.DATE;
        boolean roundsIntegers = type == DataType.DOUBLE
                && context.resolveVariants(name).stream()
                        .anyMatch(variant -> variant.getKind().isInteger());
        return opened -> {
            column.openSegment(opened);
            if (!column.hasValues()) {
                return (_, page) -> CellBlock.ofConstant(type, null, page);
            }
            TermDictionary dictionary = type.isEncoded() ? null : new TermDictionary(column, type, evaluation);
            if (dictionary != null) {
                dictionaries.add(dictionary);
            }
            return new BlockReader() {
                @Override
                public CellBlock readBlock(int[] documents, Page page) throws IOException {
                    CellBlock block = readColumn(column, type, dictionary, documents);
                    if (convertsToUnsigned) {
                        return FieldConversions.convertBlock(
                                field,
                                block,
                                evaluation,
                                index -> FieldConversions.toUnsigned(column.getNumber(index)));
                    }
                    if (roundsIntegers) {
                        FieldConversions.warnOfRounding(field, block, evaluation);
                    }
                    return scalesDates ? FieldConversions.scaleToNanos(field, block, evaluation) : block;
                }

                @Override
                public @Nullable TermDictionary getDictionary() {
                    return dictionary;
                }
            };
        };
    }

    private CellBlock readColumn(
            ValueColumn column, DataType type, @Nullable TermDictionary dictionary, int[] documents)
            throws IOException {
        System.arraycopy(documents, 0, batch.documents, 0, documents.length);
        batch.count = documents.length;
        int valueCount = column.readValues(batch);
        int[] offsets = column.isDense() ? null : new int[documents.length + 1];
        if (offsets != null) {
            for (int index = 0; index < valueCount; index++) {
                offsets[column.positions[index] + 1]++;
            }
            for (int row = 0; row < documents.length; row++) {
                offsets[row + 1] += offsets[row];
            }
        }
        return CellBlock.ofNumbers(
                type, documents.length, offsets, Arrays.copyOf(column.values, valueCount), dictionary);
    }
}
