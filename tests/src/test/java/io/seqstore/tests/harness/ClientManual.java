package io.seqstore.tests.harness;

import io.seqstore.tests.cli.CommandResult;
import java.io.IOException;
import java.nio.file.Files;

/** The programs of docs/clients.md, which tests run unchanged. */
public final class ClientManual {
    private ClientManual() {}

    /** Returns the code block that contains {@code text}. */
    public static String readExample(String text) throws IOException {
        String manual = Files.readString(CommandResult.HOME.resolve("docs/clients.md"));
        int start = manual.indexOf('\n', manual.lastIndexOf("```", manual.indexOf(text))) + 1;
        return manual.substring(start, manual.indexOf("```", start)).stripIndent();
    }
}
