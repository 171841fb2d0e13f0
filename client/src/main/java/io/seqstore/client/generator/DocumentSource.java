package io.seqstore.client.generator;

/** Numbered JSON documents. A number always gives the same document, so a check can compare a response with it. Thread-safe. */
public interface DocumentSource {
    void appendDocument(TextBuffer output, long documentNumber);

    default String getDocument(long documentNumber) {
        TextBuffer output = new TextBuffer();
        appendDocument(output, documentNumber);
        return output.toString();
    }
}
