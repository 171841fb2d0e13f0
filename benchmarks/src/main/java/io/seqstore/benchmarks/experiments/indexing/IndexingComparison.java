package io.seqstore.benchmarks.experiments.indexing;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.client.generator.DocumentShape;
import io.seqstore.client.generator.LogGenerator;
import io.seqstore.common.Json;
import io.seqstore.search.mapping.Mapping;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.KeywordField;
import org.apache.lucene.document.SortedSetDocValuesField;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the designs alternately. CPU time is that of the indexing thread, from decompression to the commit. */
@Command(name = "IndexingComparison", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class IndexingComparison implements Callable<Integer> {
    enum DesignName {
        SEGMENTS,
        ADD_DOCUMENT,
        KEYWORD_COLUMNS,
        ADD_INDEXES
    }

    @Option(names = "--designs", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
    List<DesignName> designs = List.of(DesignName.values());

    @Option(names = "--shape")
    DocumentShape shape = DocumentShape.REFERENCE;

    @Option(names = "--file", description = "NDJSON with the reference fields, in place of generated documents.")
    @Nullable
    Path file;

    @Option(names = "--dynamic-mapping")
    boolean dynamicMapping;

    @Option(names = "--documents")
    int documentCount = 1_200_000;

    @Option(names = "--refresh-documents", description = "Documents between refreshes.")
    int refreshDocumentCount = 50_000;

    @Option(names = "--buffer-mb")
    long bufferMegabytes = 128;

    @Option(names = "--runs")
    int runCount = 3;

    @Option(names = "--searches")
    boolean searches;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new IndexingComparison())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        Corpus corpus = loadCorpus();
        for (int run = 0; run < runCount; run++) {
            for (DesignName name : designs) {
                Path directory = Files.createTempDirectory("indexing-comparison");
                try (IndexDesign design = createDesign(name, directory, corpus)) {
                    System.out.println(name + " " + measureDesign(design, directory, corpus));
                } finally {
                    IOUtils.rm(directory);
                }
            }
        }
        return 0;
    }

    private Corpus loadCorpus() throws IOException {
        LogGenerator generator = new LogGenerator(1, shape);
        ObjectNode mapping = Json.MAPPER.createObjectNode().set("properties", generator.createMappingProperties());
        try (Stream<String> sources = file == null
                ? LongStream.range(0, documentCount).mapToObj(generator::getDocument)
                : Files.lines(file)) {
            return new Corpus(sources.limit(documentCount), dynamicMapping ? Mapping.EMPTY : Mapping.parse(mapping));
        }
    }

    private IndexDesign createDesign(DesignName name, Path directory, Corpus corpus) throws IOException {
        long bufferBytes = bufferMegabytes << 20;
        return switch (name) {
            case SEGMENTS -> new SegmentDesign(directory, corpus, bufferBytes);
            case ADD_DOCUMENT ->
                new AddDocumentDesign(
                        directory,
                        corpus,
                        bufferBytes,
                        (field, value) -> new KeywordField(field, value, Field.Store.NO));
            case KEYWORD_COLUMNS -> new AddDocumentDesign(directory, corpus, bufferBytes, SortedSetDocValuesField::new);
            case ADD_INDEXES -> new AddIndexesDesign(directory, corpus, bufferBytes);
        };
    }

    private String measureDesign(IndexDesign design, Path directory, Corpus corpus) throws IOException {
        long count = corpus.getDocumentCount();
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        for (long first = 0; first < count; first += refreshDocumentCount) {
            design.indexRange(first, Math.min(count, first + refreshDocumentCount) - 1);
        }
        IndexReader reader = design.commitIndex();
        long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
        if (reader.numDocs() != count) {
            throw new IllegalStateException("index has documentCount=" + reader.numDocs() + ", expected " + count);
        }
        try (Stream<Path> files = Files.list(directory)) {
            double sizeBytes =
                    files.mapToDouble(path -> (double) path.toFile().length()).sum();
            return "cpu_us=%.2f bytes=%.1f segments=%d %s"
                    .formatted(
                            cpuNanos / 1e3 / count,
                            sizeBytes / count,
                            reader.leaves().size(),
                            searches ? new SearchTimings(reader).measureSearches() : "");
        }
    }
}
