package io.seqstore.cli.console;

import java.io.Console;
import java.util.regex.Pattern;

/** Output for people. */
public final class Terminal {
    private static final int BAR_WIDTH = 24;
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}&&[^\\t]]");

    private Terminal() {}

    @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null again when there is no terminal.
    public static boolean isInteractive() {
        Console console = System.console();
        return console != null && console.isTerminal();
    }

    public static String formatProgressBar(double fraction) {
        double clamped = Math.clamp(fraction, 0, 1);
        int filledWidth = (int) (clamped * BAR_WIDTH);
        return "[%s%s] %3d%%"
                .formatted("#".repeat(filledWidth), "-".repeat(BAR_WIDTH - filledWidth), (int) (clamped * 100));
    }

    /** Escapes control characters, so that stored text cannot drive the terminal or forge a line. */
    public static String escapeText(String text) {
        return CONTROL_CHARACTER
                .matcher(text.replace("\n", "\\n"))
                .replaceAll(match -> "\\\\x%02x".formatted((int) match.group().charAt(0)));
    }
}
