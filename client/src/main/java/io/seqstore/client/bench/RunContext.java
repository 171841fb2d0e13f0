package io.seqstore.client.bench;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.client.RestClient;
import io.seqstore.client.generator.DocumentSource;
import io.seqstore.client.generator.LogGenerator;
import java.io.IOException;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;

/** What all parts of one run share. {@code documents} is {@code generator}, unless the options name a file. */
record RunContext(
        BenchOptions options,
        LoadBalancer loadBalancer,
        BenchCluster cluster,
        LogGenerator generator,
        DocumentSource documents,
        RunLedger ledger,
        AtomicLong nextDocumentNumber) {
    /** Returns the id of key {@code keyNumber}: unique, and in random order. */
    String formatId(long keyNumber) {
        return HexFormat.of().toHexDigits(new SplittableRandom(options.seed + keyNumber).nextLong());
    }

    /** Checks one element of a get or multi-get response; a negative {@code documentNumber} expects no document. */
    void checkDocument(JsonNode actual, long documentNumber) throws IOException {
        boolean matches = documentNumber < 0
                ? !actual.path("found").asBoolean(true)
                : actual.path("_source").equals(RestClient.MAPPER.readTree(documents.getDocument(documentNumber)));
        if (!matches) {
            ledger.recordWrongAnswer("expected documentNumber=" + documentNumber + ", found " + actual);
        }
    }
}
