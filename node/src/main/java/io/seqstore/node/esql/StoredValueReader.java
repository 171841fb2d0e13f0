package io.seqstore.node.esql;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.seqstore.common.Json;
import io.seqstore.search.fetch.SourceValues;
import io.seqstore.search.fetch.StoredDocument;
import io.seqstore.search.index.SearchField;
import io.seqstore.search.index.segment.SourceTexts;
import io.seqstore.search.mapping.FieldKind;
import io.seqstore.search.mapping.FieldMapping;
import io.seqstore.search.mapping.Mapping;
import io.seqstore.search.query.QueryContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.UnicodeUtil;
import org.jspecify.annotations.Nullable;

/** Reads ids, versions and strings from stored documents. Each source is parsed once for all fields. Not thread-safe. */
final class StoredValueReader {
    /** A row's value is the map from each name to its cell. */
    static final Variable DOCUMENT = Variable.ofStepOutput(DataType.INTERNAL);

    /** @param isSet whether the field's doc values can stand in for the source, so that both must give sorted, distinct values */
    private record Target(String name, FieldMapping mapping, boolean isSet, List<String> paths) {
        List<String> arrangeTexts(List<String> texts) {
            return isSet && texts.size() > 1
                    ? texts.stream()
                            .distinct()
                            .sorted(DataType.KEYWORD::compareValues)
                            .toList()
                    : texts;
        }
    }

    private final QueryContext context;
    private final Function<long[], List<StoredDocument>> documentLoader;
    private final Map<String, Target> targets = new HashMap<>();
    private final Map<String, @Nullable SourceTexts> pathReaders = new HashMap<>();
    private final Map<String, List<Target>> targetsByPath = new HashMap<>();
    private final Set<String> objectPaths = new HashSet<>();

    StoredValueReader(QueryContext context, Function<long[], List<StoredDocument>> documentLoader) {
        this.context = context;
        this.documentLoader = documentLoader;
    }

    /** Call before reading any document. */
    void addField(String name, SearchField field) {
        FieldMapping mapping = field.getMapping();
        Target target = new Target(
                name,
                mapping,
                mapping.kind() == FieldKind.KEYWORD
                        || Field.findKeyword(mapping, context.getView().getCatalog()) != null,
                new SourceValues(field, context.getView().getFields()).getSourcePaths());
        targets.put(name, target);
        for (String path : target.paths) {
            targetsByPath.computeIfAbsent(path, _ -> new ArrayList<>()).add(target);
            for (String parent = Mapping.getParentPath(path);
                    !parent.isEmpty();
                    parent = Mapping.getParentPath(parent)) {
                objectPaths.add(parent);
            }
        }
    }

    static CellBlock selectCells(String name, DataType type, Page page) {
        CellBlock documents = page.getBlock(DOCUMENT);
        return CellBlock.ofCells(
                type, page.rowCount, page.evaluation, row -> ((Map<?, ?>) documents.getValue(row)).get(name));
    }

    /** Reads one field of many documents, from its own column of the sources if it has one path. */
    CellBlock readField(Field field, LeafReaderContext segment, int[] documents, Page page) throws IOException {
        Target target = requireNonNull(targets.get(field.name()));
        SourceTexts reader = target.paths.size() > 1 || target.mapping.getNullValue() != null
                ? null
                : pathReaders.computeIfAbsent(target.paths.getFirst(), SourceTexts::open);
        if (reader == null) {
            return selectCells(field.name(), field.type(), page);
        }
        List<List<String>> texts = Stream.<List<String>>generate(() -> new ArrayList<>(1))
                .limit(documents.length)
                .toList();
        reader.forEachText(readSeqNos(segment, documents), (text, row) -> {
            page.evaluation.reserveTemporaryBytes(Cells.estimateBytes(text));
            Optional.ofNullable(toIndexedText(target.mapping, text)).ifPresent(texts.get(row)::add);
        });
        // Only loading a document tells whether it lacks the field, or the history lacks the document.
        int[] emptyRows = IntStream.range(0, documents.length)
                .filter(row -> texts.get(row).isEmpty())
                .toArray();
        if (emptyRows.length > 0) {
            var _ = page.selectRows(emptyRows).getBlock(DOCUMENT);
        }
        return CellBlock.ofCells(
                field.type(), documents.length, page.evaluation, row -> target.arrangeTexts(texts.get(row)));
    }

    private long[] readSeqNos(LeafReaderContext segment, int[] documents) throws IOException {
        long[] seqNos = new long[documents.length];
        context.getView().getSeqNos(segment.reader()).longValues(documents.length, documents, seqNos, -1);
        return seqNos;
    }

    CellBlock readDocuments(LeafReaderContext segment, int[] documents, Page page) throws IOException {
        long[] seqNos = readSeqNos(segment, documents);
        ArrayDeque<StoredDocument> chunk = new ArrayDeque<>();
        return CellBlock.ofCells(DataType.INTERNAL, documents.length, page.evaluation, row -> {
            if (chunk.isEmpty()) {
                context.getTask().checkActive();
                chunk.addAll(StoredDocument.loadChunk(documentLoader, seqNos, row, seqNos.length));
            }
            return extractCells(chunk.remove());
        });
    }

    private Map<String, Object> extractCells(StoredDocument document) {
        Map<String, List<String>> textsByName = new HashMap<>();
        if (!targets.isEmpty()) {
            try (JsonParser parser = Json.MAPPER.createParser(document.source())) {
                parser.nextToken();
                collectMembers(parser, "", textsByName);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        Map<String, Object> cells = new HashMap<>();
        textsByName.forEach((name, texts) ->
                cells.put(name, requireNonNull(targets.get(name)).arrangeTexts(texts)));
        cells.put(Field.ID, document.operation().getId());
        cells.put(Field.VERSION, document.operation().version());
        return cells;
    }

    private void collectMembers(JsonParser parser, String prefix, Map<String, List<String>> textsByName)
            throws IOException {
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            parser.nextToken();
            collectValues(parser, prefix.isEmpty() ? name : prefix + name, textsByName);
        }
    }

    private void collectValues(JsonParser parser, String path, Map<String, List<String>> textsByName)
            throws IOException {
        JsonToken token = parser.currentToken();
        if (token == JsonToken.START_ARRAY) {
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                collectValues(parser, path, textsByName);
            }
        } else if (token != JsonToken.START_OBJECT) {
            for (Target target : targetsByPath.getOrDefault(path, List.of())) {
                String text = toIndexedText(
                        target.mapping,
                        token == JsonToken.VALUE_NULL ? target.mapping.getNullValue() : parser.getText());
                if (text != null) {
                    textsByName
                            .computeIfAbsent(target.name, _ -> new ArrayList<>(1))
                            .add(text);
                }
            }
        } else if (objectPaths.contains(path)) {
            collectMembers(parser, path + ".", textsByName);
        } else {
            parser.skipChildren();
        }
    }

    /** Returns the value that doc values would have, or null. */
    private static @Nullable String toIndexedText(FieldMapping mapping, @Nullable String text) {
        if (text == null || mapping.kind() == FieldKind.TEXT) {
            return text;
        }
        if (text.length() > mapping.getIgnoreAbove()
                || UnicodeUtil.calcUTF16toUTF8Length(text, 0, text.length()) > IndexWriter.MAX_TERM_LENGTH) {
            return null;
        }
        return mapping.hasNormalizer() ? mapping.normalizeTerm(text).utf8ToString() : text;
    }
}
