package io.seqstore.search.index.document;

import static io.seqstore.search.mapping.KeyedFields.PREFIX_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.search.index.document.DocumentSink.BytesConsumer;
import io.seqstore.search.mapping.Analyzers;
import io.seqstore.search.mapping.FieldKind;
import io.seqstore.search.mapping.FieldMapping;
import io.seqstore.search.mapping.KeyedFields;
import io.seqstore.search.mapping.NumericStrings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.core.KeywordAnalyzer;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.NumericUtils;

/** Passes the values of any field to the {@link KeyedFields} of another sink, and keeps no state per field. */
final class KeyedSink implements DocumentSink {
    /** The target runs the shared keyword analyzer on each token, and an analyzer has one token stream per thread. */
    private static final Analyzer KEYWORD_ANALYZER = new KeywordAnalyzer();

    /** The texts of one path have equal formats. */
    private record TextFormat(byte[] prefix, byte[] marker, Analyzer analyzer, int positionGap) {}

    private record PendingText(TextFormat format, byte[] bytes) {}

    private final DocumentSink target;
    private final Map<Integer, BytesConsumer> tokenConsumersByGap = new HashMap<>();
    private List<PendingText> pendingTexts = new ArrayList<>();
    private final byte[] number = new byte[Long.BYTES];
    private byte[] term = new byte[0];

    KeyedSink(DocumentSink target) {
        this.target = target;
    }

    @Override
    public LongConsumer getLongConsumer(FieldMapping field) {
        BytesConsumer values = addPrefix(KeyedFields.computePrefix(field), target.getBytesConsumer(KeyedFields.VALUES));
        return value -> {
            NumericUtils.longToSortableBytes(value, number, 0);
            values.accept(number, 0, number.length);
        };
    }

    @Override
    public BytesConsumer getBytesConsumer(FieldMapping field) {
        if (field.kind() != FieldKind.TEXT) {
            return addPrefix(KeyedFields.computePrefix(field), target.getBytesConsumer(KeyedFields.VALUES));
        }
        TextFormat format = createFormat(field);
        return (bytes, offset, length) ->
                pendingTexts.add(new PendingText(format, Arrays.copyOfRange(bytes, offset, offset + length)));
    }

    /**
     * Indexes the texts of the current document. All paths share one sequence of positions, so nothing else may be
     * indexed between two texts of one path.
     */
    void flushTexts() {
        if (pendingTexts.isEmpty()) {
            return;
        }
        List<PendingText> texts = pendingTexts;
        pendingTexts = new ArrayList<>();
        texts.sort(Comparator.comparing(text -> text.format.prefix, Arrays::compare));
        int start = 0;
        for (int end = 1; end <= texts.size(); end++) {
            if (end == texts.size() || !Arrays.equals(texts.get(start).format.prefix, texts.get(end).format.prefix)) {
                indexTexts(texts.subList(start, end));
                start = end;
            }
        }
    }

    /** Indexes the {@code texts} of one path, at the distances that they would have in a field of their own. */
    private void indexTexts(List<PendingText> texts) {
        TextFormat format = texts.getFirst().format;
        BytesConsumer markers = addPrefix(format.marker, getTokenConsumer(0));
        BytesConsumer tokens = addPrefix(format.prefix, getTokenConsumer(0));
        for (int index = 0; index < texts.size(); index++) {
            int markedPositionCount = index == 0 ? 1 : format.positionGap;
            if (markedPositionCount > 0) {
                addPrefix(format.marker, getTokenConsumer(markedPositionCount - 1))
                        .accept(number, 0, 0);
            }
            passTokens(format.analyzer, new String(texts.get(index).bytes, UTF_8), tokens, markers);
        }
        texts.forEach(text -> passNumericMarkers(format.analyzer, new String(text.bytes, UTF_8), markers));
    }

    /** Returns a consumer of the texts of {@code field} that indexes only their {@link NumericStrings} markers. */
    Consumer<String> createMarkerConsumer(FieldMapping field) {
        TextFormat format = createFormat(field);
        BytesConsumer markers = addPrefix(format.marker, getTokenConsumer(0));
        return text -> passNumericMarkers(format.analyzer, text, markers);
    }

    private static void passNumericMarkers(Analyzer analyzer, String text, BytesConsumer markers) {
        NumericStrings.forEachSpelling(text, number -> markers.accept(number.getBytes(UTF_8), 0, number.length()));
        if (NumericStrings.hasMisleadingTokens(text)) {
            BytesConsumer tokens = (bytes, offset, length) -> {
                if (NumericStrings.isMisleadingToken(new String(bytes, offset, length, UTF_8), text)) {
                    markers.accept(bytes, offset, length);
                }
            };
            passTokens(analyzer, text, tokens, (_, _, _) -> {});
        }
    }

    /** Gives the path the numeric kind of {@code field}, by a term without a value, which no comparison matches. */
    void recordKind(FieldMapping field) {
        addPrefix(KeyedFields.computePresencePrefix(field), target.getBytesConsumer(KeyedFields.VALUES))
                .accept(number, 0, 0);
    }

    @Override
    public void finishDocument() {
        target.finishDocument();
    }

    private static TextFormat createFormat(FieldMapping field) {
        String name = field.getAnalyzerName();
        return new TextFormat(
                KeyedFields.computePrefix(field),
                KeyedFields.computePresencePrefix(field),
                name.equals("keyword") ? KEYWORD_ANALYZER : Analyzers.getAnalyzer(name),
                field.getPositionGap());
    }

    private BytesConsumer getTokenConsumer(int positionGap) {
        return tokenConsumersByGap.computeIfAbsent(
                positionGap, _ -> target.getBytesConsumer(KeyedFields.createTokenField(positionGap)));
    }

    private static void passTokens(Analyzer analyzer, String text, BytesConsumer tokens, BytesConsumer stopWords) {
        try (TokenStream stream = analyzer.tokenStream("", text)) {
            TermToBytesRefAttribute termAttribute = stream.getAttribute(TermToBytesRefAttribute.class);
            PositionIncrementAttribute increment = stream.addAttribute(PositionIncrementAttribute.class);
            stream.reset();
            while (stream.incrementToken()) {
                BytesRef token = termAttribute.getBytesRef();
                for (int remaining = increment.getPositionIncrement() - 1; remaining > 0; remaining--) {
                    stopWords.accept(token.bytes, token.offset, 0);
                }
                tokens.accept(token.bytes, token.offset, token.length);
            }
            stream.end();
            for (int remaining = increment.getPositionIncrement(); remaining > 0; remaining--) {
                stopWords.accept(BytesRef.EMPTY_BYTES, 0, 0);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The returned consumer needs no padding after its input. */
    private BytesConsumer addPrefix(byte[] prefix, BytesConsumer consumer) {
        return (bytes, offset, length) -> {
            term = ArrayUtil.growNoCopy(term, PREFIX_BYTES + length + PADDING_BYTES);
            System.arraycopy(prefix, 0, term, 0, PREFIX_BYTES);
            System.arraycopy(bytes, offset, term, PREFIX_BYTES, length);
            consumer.accept(term, 0, PREFIX_BYTES + length);
        };
    }
}
