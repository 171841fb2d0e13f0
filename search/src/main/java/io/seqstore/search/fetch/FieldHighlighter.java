package io.seqstore.search.fetch;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.search.index.SearchField;
import io.seqstore.search.mapping.Analyzers;
import io.seqstore.search.query.HighlightTerms;
import io.seqstore.search.query.Token;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.search.highlight.SimpleHTMLEncoder;
import org.apache.lucene.util.BytesRef;

/** Marks a query's terms in the values of one field, by analyzing them again. */
record FieldHighlighter(SearchField field, HighlightTerms terms, HighlightOptions options, HitBudget budget) {

    /** Fragments are chosen among this many occurrences of the query's terms in a value. */
    private static final int MAX_CANDIDATE_COUNT = 25_000;

    private record Fragment(int index, int matchCount, String text) {}

    /** Returns the fragments with the most matches. */
    List<String> highlightValues(List<JsonNode> values) {
        List<Fragment> fragments = new ArrayList<>();
        Analyzer analyzer = Analyzers.getAnalyzer(field.getMapping().getAnalyzerName());
        for (JsonNode value : values) {
            String text = value.asText();
            if (text.length() <= field.getMapping().getIgnoreAbove()) {
                addFragments(
                        text,
                        mergeOverlaps(terms.selectMatches(Token.analyzeText(
                                field,
                                analyzer,
                                text,
                                options.fragmentCount() == 0 ? Integer.MAX_VALUE : MAX_CANDIDATE_COUNT,
                                this::retainTerm))),
                        fragments);
            }
        }
        return fragments.stream()
                .sorted(Comparator.comparingInt(Fragment::matchCount).reversed())
                .limit(options.fragmentCount() == 0 ? Long.MAX_VALUE : options.fragmentCount())
                .sorted(Comparator.comparingInt(fragment -> options.ordersByScore() ? 0 : fragment.index))
                .map(Fragment::text)
                .toList();
    }

    private boolean retainTerm(BytesRef term) {
        budget.checkActive();
        boolean isRetained = terms.containsTerm(term);
        if (isRetained) {
            budget.reserveValue(term.length);
        }
        return isRetained;
    }

    /** N-grams and the prefixes of a path overlap. */
    private static List<Token> mergeOverlaps(List<Token> matches) {
        List<Token> merged = new ArrayList<>();
        for (Token match : matches) {
            if (merged.isEmpty() || merged.getLast().endOffset() <= match.startOffset()) {
                merged.add(match);
            } else {
                Token previous = merged.removeLast();
                merged.add(new Token(
                        previous.term(),
                        previous.position(),
                        previous.startOffset(),
                        Math.max(previous.endOffset(), match.endOffset())));
            }
        }
        return merged;
    }

    private void addFragments(String text, List<Token> matches, List<Fragment> fragments) {
        int size = options.fragmentCount() == 0 || options.fragmentSize() == 0
                ? text.length()
                : Math.min(text.length(), options.fragmentSize());
        int previousEnd = 0;
        int next = 0;
        while (next < matches.size()) {
            int first = next;
            int matchStart = matches.get(first).startOffset();
            int offset = Math.max(previousEnd, Math.min(matchStart - size / 4, text.length() - size));
            while (offset < matchStart && isInsideWord(text, offset)) {
                offset++;
            }
            int end = Math.min(text.length(), offset + size);
            StringBuilder fragment = new StringBuilder();
            while (next < matches.size() && (next == first || matches.get(next).startOffset() < end)) {
                Token match = matches.get(next++);
                budget.reserveValue(
                        options.openingTag().length() + options.closingTag().length());
                fragment.append(encodeText(text, offset, match.startOffset()))
                        .append(options.openingTag())
                        .append(encodeText(text, match.startOffset(), match.endOffset()))
                        .append(options.closingTag());
                offset = match.endOffset();
            }
            while (end > offset && isInsideWord(text, end)) {
                end--;
            }
            previousEnd = Math.max(offset, end);
            fragments.add(new Fragment(
                    fragments.size(),
                    next - first,
                    fragment.append(encodeText(text, offset, previousEnd))
                            .toString()
                            .strip()));
        }
    }

    private static boolean isInsideWord(String text, int offset) {
        return offset > 0
                && offset < text.length()
                && (Character.isLowSurrogate(text.charAt(offset))
                        || (Character.isLetterOrDigit(text.charAt(offset - 1))
                                && Character.isLetterOrDigit(text.charAt(offset))));
    }

    private String encodeText(String text, int start, int end) {
        String part = text.substring(start, end);
        return options.escapesHtml() ? SimpleHTMLEncoder.htmlEncode(part) : part;
    }
}
