package io.seqstore.node.esql;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.BaseErrorListener;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Recognizer;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.atn.PredictionMode;
import org.jspecify.annotations.Nullable;

/**
 * The syntax tree of a query. Immutable.
 *
 * @param fieldPatterns match every field that the query can use or return
 * @param unnamedParameters the tokens {@code ?}, in order
 * @param usesTime false only if the query does not call {@code NOW}
 */
record ParsedQuery(
        EsqlParser.QueryContext tree, Set<String> fieldPatterns, List<Token> unnamedParameters, boolean usesTime) {
    private static final int MAX_LENGTH = 262_144;
    private static final int MAX_TOKEN_COUNT = 32_768;
    private static final int MAX_COMMAND_COUNT = 200;
    private static final int MAX_NESTING_DEPTH = 64;

    /** A token with its nodes, of which an operand has one per level of precedence. */
    private static final int BYTES_PER_TOKEN = 800;

    /** Dashboards repeat their queries, and a coordinator often runs its own. */
    private static final LoadingCache<String, ParsedQuery> CACHE = Caffeine.newBuilder()
            .maximumWeight(Runtime.getRuntime().maxMemory() / 128)
            .weigher((String text, ParsedQuery query) -> 6 * text.length() + query.estimateBytes())
            .executor(Runnable::run)
            .build(ParsedQuery::parseUncached);

    private static final BaseErrorListener ERROR_LISTENER = new BaseErrorListener() {
        @Override
        public void syntaxError(
                Recognizer<?, ?> recognizer,
                Object symbol,
                int line,
                int column,
                String message,
                RecognitionException cause) {
            throw Location.createSyntaxError(line, column, Location.abbreviateText(message));
        }
    };

    /** Throws status 400 for a syntax error or an exceeded limit. */
    static ParsedQuery parse(String text) {
        if (text.length() > MAX_LENGTH) {
            throw Location.createSyntaxError(
                    1,
                    0,
                    "the query has [" + text.length() + "] characters, which exceeds the limit of [" + MAX_LENGTH
                            + "]");
        }
        return CACHE.get(text);
    }

    int estimateBytes() {
        return BYTES_PER_TOKEN * (tree.stop.getTokenIndex() + 1);
    }

    private static ParsedQuery parseUncached(String text) {
        EsqlLexer lexer = new EsqlLexer(CharStreams.fromString(text));
        lexer.removeErrorListeners();
        lexer.addErrorListener(ERROR_LISTENER);
        CommonTokenStream tokens = new CommonTokenStream(lexer);
        checkTokens(tokens);
        EsqlParser parser = new EsqlParser(tokens);
        parser.removeErrorListeners();
        parser.addErrorListener(ERROR_LISTENER);
        parser.getInterpreter().setPredictionMode(PredictionMode.SLL);
        EsqlParser.QueryContext tree = parser.query();
        return new ParsedQuery(
                tree,
                collectFieldPatterns(tokens.getTokens()),
                tokens.getTokens().stream()
                        .filter(token -> token.getType() == EsqlLexer.PARAMETER
                                && token.getText().equals("?"))
                        .toList(),
                tokens.getTokens().stream()
                        .anyMatch(token -> token.getType() == EsqlLexer.NAME
                                && token.getText().equalsIgnoreCase("now")));
    }

    private static void checkTokens(CommonTokenStream tokens) {
        int depth = 0;
        int commandCount = 1;
        for (int count = 1; tokens.LA(1) != Token.EOF; count++) {
            Token token = tokens.LT(1);
            switch (token.getType()) {
                case EsqlLexer.OPEN_PARENTHESIS, EsqlLexer.OPEN_BRACKET ->
                    checkLimit(token, ++depth, MAX_NESTING_DEPTH, "levels of nesting");
                case EsqlLexer.CLOSE_PARENTHESIS, EsqlLexer.CLOSE_BRACKET -> depth = Math.max(0, depth - 1);
                case EsqlLexer.PIPE -> checkLimit(token, ++commandCount, MAX_COMMAND_COUNT, "commands");
                case EsqlLexer.UNKNOWN_COMMAND ->
                    throw Location.createSyntaxError(
                            token, "command [" + Location.abbreviateText(token.getText()) + "] is not supported");
                default -> checkLimit(token, count, MAX_TOKEN_COUNT, "tokens");
            }
            tokens.consume();
        }
        tokens.seek(0);
    }

    private static void checkLimit(Token token, int count, int limit, String unit) {
        if (count > limit) {
            throw Location.createSyntaxError(token, "the query has more than the limit of [" + limit + "] " + unit);
        }
    }

    /** No field is visible after the first {@code KEEP} or {@code STATS} unless it was named by then. */
    private static Set<String> collectFieldPatterns(List<Token> tokens) {
        Set<String> patterns = new HashSet<>();
        boolean isNarrowed = false;
        for (Token token : tokens) {
            switch (token.getType()) {
                case EsqlLexer.NAME, EsqlLexer.FIRST, EsqlLexer.LAST, EsqlLexer.PATTERN ->
                    patterns.add(unquoteName(token.getText()));
                case EsqlLexer.KEEP, EsqlLexer.STATS -> isNarrowed = true;
                case EsqlLexer.PIPE, Token.EOF -> {
                    if (isNarrowed) {
                        return Set.copyOf(patterns);
                    }
                }
                default -> {}
            }
        }
        patterns.add("*");
        return Set.copyOf(patterns);
    }

    /** Returns the index expression of {@code FROM}, or null for {@code ROW}. */
    @Nullable
    String getIndexExpression() {
        return tree.from() == null
                ? null
                : tree.from().source().stream()
                        .map(source -> source.STRING() == null ? source.getText() : unquoteString(source.getText()))
                        .collect(Collectors.joining(","));
    }

    static String unquoteName(String text) {
        StringBuilder name = new StringBuilder();
        boolean isQuoted = false;
        for (int index = 0; index < text.length(); index++) {
            if (text.charAt(index) != '`') {
                name.append(text.charAt(index));
            } else if (isQuoted && text.startsWith("``", index)) {
                name.append(text.charAt(++index));
            } else {
                isQuoted = !isQuoted;
            }
        }
        return name.toString();
    }

    static String unquoteString(String text) {
        return text.startsWith("\"\"\"")
                ? text.substring(3, text.length() - 3)
                : text.substring(1, text.length() - 1).translateEscapes();
    }
}
