package io.seqstore.node.ingest.script;

import io.seqstore.common.StoreException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A cursor over the tokens of a script. */
final class Tokens {
    static final String END = "end of input";

    private static final int MAX_SOURCE_LENGTH = 65_535;
    private static final Pattern GAP = Pattern.compile("(?:\\s++|//[^\\n]*+|/\\*(?s:.*?)\\*/)*+");
    private static final Pattern REGEX = Pattern.compile("/(?:[^/\\\\\\n]++|\\\\.)++/[a-zA-Z]*+");
    private static final Pattern TOKEN = Pattern.compile(
            "(?s)'(?:[^'\\\\]++|\\\\.)*+'|\"(?:[^\"\\\\]++|\\\\.)*+\"|\\d++(?:\\.\\d++)?(?:[eE][-+]?\\d++)?\\w*+|\\w++"
                    + "|==~|=~|\\?[.:]|->|::|\\+\\+|--|&&|\\|\\||[-+*/%=!<>]=|.");

    private final List<String> tokens = new ArrayList<>();
    private int position;

    Tokens(String source) {
        if (source.length() > MAX_SOURCE_LENGTH) {
            throw StoreException.ofIllegalArgument("a script exceeds " + MAX_SOURCE_LENGTH + " characters");
        }
        Matcher matcher = GAP.matcher(source);
        for (int offset = 0; ; offset = matcher.end()) {
            matcher.usePattern(GAP).region(offset, source.length()).lookingAt();
            int start = matcher.end();
            if (start == source.length()) {
                return;
            }
            // After an operand, a slash divides.
            boolean followsOperand = !tokens.isEmpty()
                    && !tokens.getLast().equals("return")
                    && tokens.getLast().matches("(?s).*[\\w)\\]'\"]");
            if (followsOperand
                    || !matcher.usePattern(REGEX).region(start, source.length()).lookingAt()) {
                matcher.usePattern(TOKEN).region(start, source.length()).lookingAt();
            }
            tokens.add(matcher.group());
        }
    }

    static boolean isName(String token) {
        return token.matches("[A-Za-z_]\\w*");
    }

    static boolean isString(String token) {
        return token.length() > 1 && (token.startsWith("'") || token.startsWith("\""));
    }

    /** Painless has only the escapes of a backslash and of the enclosing quote. */
    static String removeQuotes(String token) {
        return token.substring(1, token.length() - 1).replaceAll("\\\\([\\\\'\"])", "$1");
    }

    /** Returns the token before the first {@code name(}, among those that {@code filter} accepts. */
    String findTokenBeforeCall(String name, Predicate<String> filter, String defaultToken) {
        for (int index = 1; index + 1 < tokens.size(); index++) {
            if (tokens.get(index).equals(name)
                    && tokens.get(index + 1).equals("(")
                    && filter.test(tokens.get(index - 1))) {
                return tokens.get(index - 1);
            }
        }
        return defaultToken;
    }

    String peekToken(int distance) {
        return position + distance < tokens.size() ? tokens.get(position + distance) : END;
    }

    boolean isNext(String expected) {
        return peekToken(0).equals(expected);
    }

    String takeToken() {
        String token = peekToken(0);
        if (token.equals(END)) {
            throw createSyntaxError(END);
        }
        position++;
        return token;
    }

    String takeName() {
        if (!isName(peekToken(0))) {
            throw createSyntaxError(peekToken(0));
        }
        return takeToken();
    }

    boolean skipToken(String expected) {
        boolean isPresent = isNext(expected);
        position += isPresent ? 1 : 0;
        return isPresent;
    }

    void requireToken(String expected) {
        if (!skipToken(expected)) {
            throw createSyntaxError(peekToken(0));
        }
    }

    StoreException createSyntaxError(String token) {
        String context =
                String.join(" ", tokens.subList(Math.max(0, position - 6), Math.min(tokens.size(), position + 3)));
        return StoreException.ofIllegalArgument("[" + token + "] is not supported in a script, near [" + context + "]");
    }
}
