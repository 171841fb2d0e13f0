package io.seqstore.node.ingest;

import io.seqstore.common.StoreException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A separator of {@code kv} or {@code split}. It runs on {@link BoundedRegex}, because {@link Pattern} overflows the stack on long lines and
 * refuses separators that release 0.4.0 stored. Escapes, anchors and flags that have another meaning in Java are translated. Thread-safe.
 */
final class Separator {
    private static final Pattern TOKEN = Pattern.compile(
            "(?s)\\\\Q(?<quoted>.*?)(?:\\\\E|\\z)|\\\\[pPx]\\{[^}]*+}"
                    + "|\\\\u\\p{XDigit}{4}|\\\\c?.|\\[\\^?]?|\\(\\?(?<enabled>[a-z]*+)(?:-(?<disabled>[a-z]*+))?[:)]|\\{\\d++}[?+]|.");
    private static final String HORIZONTAL_SPACES = "\\t\\x{180e}\\p{Zs}";
    private static final String LINE_TERMINATORS = "\\n\\r\\x{0085}\\x{2028}\\x{2029}";
    private static final String VERTICAL_SPACES = LINE_TERMINATORS + "\\x0b\\f";

    /** Java's flags {@code m} and {@code s}. */
    private record Flags(boolean isMultiline, boolean isDotAll) {
        Flags applyChange(String enabled, String disabled) {
            return new Flags(
                    (isMultiline || enabled.contains("m")) && !disabled.contains("m"),
                    (isDotAll || enabled.contains("s")) && !disabled.contains("s"));
        }
    }

    private final BoundedRegex regex;

    Separator(String expression) {
        regex = compileExpression(expression);
    }

    /** Returns the parts that {@link Pattern#split(CharSequence, int)} returns for {@code limit}. */
    List<String> splitText(String text, int limit, LongConsumer scratchReserver) {
        List<String> parts = regex.splitText(text, limit, scratchReserver);
        while (limit == 0
                && !text.isEmpty()
                && !parts.isEmpty()
                && parts.getLast().isEmpty()) {
            parts.removeLast();
        }
        return parts;
    }

    private static BoundedRegex compileExpression(String expression) {
        try {
            return new BoundedRegex(translateExpression(expression));
        } catch (StoreException _) {
            // Release 0.4.0 stored whatever Oniguruma compiles.
            return new BoundedRegex(expression);
        }
    }

    private static String translateExpression(String expression) {
        StringBuilder output = new StringBuilder();
        Deque<Flags> outerFlags = new ArrayDeque<>();
        Flags flags = new Flags(false, false);
        int classDepth = 0;
        for (Matcher matcher = TOKEN.matcher(expression); matcher.find(); ) {
            String token = matcher.group();
            String quoted = matcher.group("quoted");
            String enabled = matcher.group("enabled");
            if (quoted != null) {
                output.append(quoted.codePoints()
                        .mapToObj(codePoint -> "\\x{" + Integer.toHexString(codePoint) + "}")
                        .collect(Collectors.joining()));
            } else if (classDepth > 0 || token.startsWith("[")) {
                classDepth += token.startsWith("[") ? 1 : token.equals("]") ? -1 : 0;
                output.append(translateClassEscape(token));
            } else if (enabled != null) {
                String disabled = matcher.group("disabled");
                if (token.endsWith(":")) {
                    outerFlags.push(flags);
                }
                flags = flags.applyChange(enabled, disabled == null ? "" : disabled);
                String remainder = token.replaceAll("[ms]", "").replaceAll("-(?=[:)])", "");
                output.append(remainder.equals("(?)") ? "" : remainder);
            } else {
                if (token.equals("(")) {
                    outerFlags.push(flags);
                } else if (token.equals(")") && !outerFlags.isEmpty()) {
                    flags = outerFlags.pop();
                }
                output.append(translateToken(token, flags));
            }
        }
        return output.toString();
    }

    private static String translateToken(String token, Flags flags) {
        return switch (token) {
            case "^" -> flags.isMultiline ? token : "\\A";
            case "$" ->
                "(?=[" + LINE_TERMINATORS + "]" + (flags.isMultiline ? "" : "\\z") + "|(?:\\r\\n)?\\z)(?!(?<=\\r)\\n)";
            case "." -> flags.isDotAll ? "(?m:.)" : "[^" + LINE_TERMINATORS + "]";
            case "\\b", "\\B" -> "(?a:" + token + ")";
            // Oniguruma reads the suffix of {2}? or {2}+ as another repetition.
            default ->
                token.matches("\\{\\d+}[?+]") ? token.substring(0, token.length() - 1) : translateClassEscape(token);
        };
    }

    private static String translateClassEscape(String token) {
        return switch (token) {
            case "\\h" -> "[" + HORIZONTAL_SPACES + "]";
            case "\\H" -> "[^" + HORIZONTAL_SPACES + "]";
            case "\\v" -> "[" + VERTICAL_SPACES + "]";
            case "\\V" -> "[^" + VERTICAL_SPACES + "]";
            case "\\p{Punct}" -> "[!-/:-@\\[-`{-~]";
            default -> token.startsWith("\\u") && token.length() > 2 ? "\\x{" + token.substring(2) + "}" : token;
        };
    }
}
