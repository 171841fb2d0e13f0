package io.seqstore.node.ingest.script;

import io.seqstore.common.StoreException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A literal such as {@code /a+/i}, in Java's syntax. Matching counts toward the script's time limit. */
record Regex(Pattern pattern) {
    static Regex parseLiteral(String token) {
        int end = token.lastIndexOf('/');
        String flags = token.substring(end + 1);
        if (!flags.matches("[imsxuU]*")) {
            throw StoreException.ofIllegalArgument("the flags of regular expression [" + token + "] are not supported");
        }
        return new Regex(Pattern.compile((flags.isEmpty() ? "" : "(?" + flags + ")") + token.substring(1, end)));
    }

    Matcher createMatcher(Execution execution, String text) {
        return pattern.matcher(new CharSequence() {
            private int readCount;

            @Override
            public char charAt(int index) {
                if (++readCount % 64 == 0) {
                    execution.countSteps(1);
                }
                return text.charAt(index);
            }

            @Override
            public int length() {
                return text.length();
            }

            @Override
            public CharSequence subSequence(int start, int end) {
                execution.recordAllocation(end - start, 1);
                return text.substring(start, end);
            }

            @Override
            public String toString() {
                return text;
            }
        });
    }
}
