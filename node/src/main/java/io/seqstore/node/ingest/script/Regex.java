package io.seqstore.node.ingest.script;

import io.seqstore.common.StoreException;
import io.seqstore.node.ingest.JavaRegex;
import java.util.regex.Matcher;

/** A literal such as {@code /a+/i}, in Java's syntax. Matching counts toward the script's time limit. */
record Regex(JavaRegex pattern) {
    static Regex parseLiteral(String token) {
        int end = token.lastIndexOf('/');
        String flags = token.substring(end + 1);
        if (!flags.matches("[imsxuU]*")) {
            throw StoreException.ofIllegalArgument("the flags of regular expression [" + token + "] are not supported");
        }
        return new Regex(new JavaRegex((flags.isEmpty() ? "" : "(?" + flags + ")") + token.substring(1, end)));
    }

    Matcher createMatcher(Execution execution, String text) {
        return pattern.createMatcher(
                text, () -> execution.countSteps(1), length -> execution.recordAllocation(length, 1));
    }
}
