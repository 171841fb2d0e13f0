package io.seqstore.search.query;

import io.seqstore.search.index.SearchField;
import io.seqstore.search.mapping.FieldKind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.util.BytesRef;

/** A term of an analyzed text, with the range of characters that it came from. */
public record Token(BytesRef term, int position, int startOffset, int endOffset) {
    /** Returns at most {@code maxCount} tokens. The value of a keyword field is one token. */
    public static List<Token> analyzeText(SearchField field, Analyzer analyzer, String text, int maxCount) {
        return analyzeText(field, analyzer, text, maxCount, _ -> true);
    }

    /** As {@link #analyzeText(SearchField, Analyzer, String, int)}, but omits the terms of a text that {@code filter} rejects. */
    public static List<Token> analyzeText(
            SearchField field, Analyzer analyzer, String text, int maxCount, Predicate<BytesRef> filter) {
        if (field.getKind() != FieldKind.TEXT) {
            return List.of(new Token(field.normalizeTerm(text), 0, 0, text.length()));
        }
        List<Token> tokens = new ArrayList<>();
        try (TokenStream stream = analyzer.tokenStream(field.getName(), text)) {
            TermToBytesRefAttribute term = stream.getAttribute(TermToBytesRefAttribute.class);
            PositionIncrementAttribute increment = stream.addAttribute(PositionIncrementAttribute.class);
            OffsetAttribute offsets = stream.addAttribute(OffsetAttribute.class);
            stream.reset();
            int position = -1;
            while (tokens.size() < maxCount && stream.incrementToken()) {
                position += increment.getPositionIncrement();
                if (filter.test(term.getBytesRef())) {
                    tokens.add(new Token(
                            BytesRef.deepCopyOf(term.getBytesRef()),
                            position,
                            offsets.startOffset(),
                            offsets.endOffset()));
                }
            }
            stream.end();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return tokens;
    }
}
