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

    private final DocumentSink target;
    private final byte[] number = new byte[Long.BYTES];
    private byte[] term = new byte[0];

    KeyedSink(DocumentSink target) {
        this.target = target;
    }

    @Override
    public LongConsumer getLongConsumer(FieldMapping field) {
        BytesConsumer values = addPrefix(KeyedFields.computePrefix(field), KeyedFields.VALUES);
        return value -> {
            NumericUtils.longToSortableBytes(value, number, 0);
            values.accept(number, 0, number.length);
        };
    }

    @Override
    public BytesConsumer getBytesConsumer(FieldMapping field) {
        if (field.kind() != FieldKind.TEXT) {
            return addPrefix(KeyedFields.computePrefix(field), KeyedFields.VALUES);
        }
        Analyzer analyzer = selectAnalyzer(field);
        byte[] marker = KeyedFields.computePresencePrefix(field);
        BytesConsumer textStarts = addPrefix(marker, KeyedFields.TEXT_STARTS);
        BytesConsumer markers = addPrefix(marker, KeyedFields.TOKENS);
        BytesConsumer tokens = addPrefix(KeyedFields.computePrefix(field), KeyedFields.TOKENS);
        Consumer<String> numericMarkers = createMarkerConsumer(field);
        return (bytes, offset, length) -> {
            textStarts.accept(bytes, offset, 0);
            String text = new String(bytes, offset, length, UTF_8);
            passTokens(analyzer, text, tokens, markers);
            numericMarkers.accept(text);
        };
    }

    /** Returns a consumer of the texts of {@code field} that indexes only their {@link NumericStrings} markers. */
    Consumer<String> createMarkerConsumer(FieldMapping field) {
        Analyzer analyzer = selectAnalyzer(field);
        BytesConsumer markers = addPrefix(KeyedFields.computePresencePrefix(field), KeyedFields.TOKENS);
        return text -> {
            NumericStrings.forEachSpelling(text, number -> markers.accept(number.getBytes(UTF_8), 0, number.length()));
            if (NumericStrings.hasMisleadingTokens(text)) {
                BytesConsumer tokens = (bytes, offset, length) -> {
                    if (NumericStrings.isMisleadingToken(new String(bytes, offset, length, UTF_8), text)) {
                        markers.accept(bytes, offset, length);
                    }
                };
                passTokens(analyzer, text, tokens, (_, _, _) -> {});
            }
        };
    }

    /** Gives the path the numeric kind of {@code field}, by a term without a value, which no comparison matches. */
    void recordKind(FieldMapping field) {
        addPrefix(KeyedFields.computePresencePrefix(field), KeyedFields.VALUES).accept(number, 0, 0);
    }

    @Override
    public void finishDocument() {
        target.finishDocument();
    }

    private static Analyzer selectAnalyzer(FieldMapping field) {
        String name = field.getAnalyzerName();
        return name.equals("keyword") ? KEYWORD_ANALYZER : Analyzers.getAnalyzer(name);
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
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The returned consumer needs no padding after its input. */
    private BytesConsumer addPrefix(byte[] prefix, FieldMapping segmentField) {
        BytesConsumer consumer = target.getBytesConsumer(segmentField);
        return (bytes, offset, length) -> {
            term = ArrayUtil.growNoCopy(term, PREFIX_BYTES + length + PADDING_BYTES);
            System.arraycopy(prefix, 0, term, 0, PREFIX_BYTES);
            System.arraycopy(bytes, offset, term, PREFIX_BYTES, length);
            consumer.accept(term, 0, PREFIX_BYTES + length);
        };
    }
}
