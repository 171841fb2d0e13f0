package io.seqstore.rest.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonParser;
import io.netty.buffer.Unpooled;
import io.seqstore.client.generator.DocumentShape;
import io.seqstore.client.generator.LogGenerator;
import io.seqstore.common.Json;
import io.seqstore.rest.http.MemoryBudget;
import io.seqstore.rest.http.RequestBody;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/**
 * Nanoseconds per document to split and validate a bulk body, against Jackson's tokenizer alone. It is in the parser's package
 * to reach it. Many distinct bodies keep the branch predictor from learning the input.
 */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@OperationsPerInvocation(BulkParserBenchmark.BULK_SIZE)
@Fork(1)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 3, time = 1)
public class BulkParserBenchmark {
    static final int BULK_SIZE = 1000;

    private static final int BODY_COUNT = 32;
    private static final Map<String, String> ACTION_LINES = Map.of(
            "generated", "{\"create\":{\"_index\":\"logs\"}}",
            "id", "{\"index\":{\"_index\":\"logs\",\"_id\":\"KEY\"}}",
            "routing", "{\"index\":{\"_index\":\"logs\",\"routing\":\"KEY\"}}");

    @Param({"generated", "id", "routing"})
    public String action = "generated";

    @Param("REFERENCE")
    public DocumentShape shape = DocumentShape.REFERENCE;

    private final List<RequestBody> bodies = new ArrayList<>();
    private int bodyIndex;

    @Setup
    public void generateBodies() {
        LogGenerator generator = new LogGenerator(70, shape);
        for (long number = 0; number < BODY_COUNT * BULK_SIZE; number++) {
            if (number % BULK_SIZE == 0) {
                bodies.add(new RequestBody(
                        new MemoryBudget("http.max_in_flight_bytes", Long.MAX_VALUE), Integer.MAX_VALUE, 0));
            }
            String item = requireNonNull(ACTION_LINES.get(action)).replace("KEY", generator.getTraceId(number)) + "\n"
                    + generator.getDocument(number) + "\n";
            bodies.getLast().appendChunk(Unpooled.wrappedBuffer(item.getBytes(UTF_8)));
        }
    }

    @Benchmark
    public int parseItems() {
        return new BulkParser(getNextBody(), name -> null, Integer.MAX_VALUE)
                .parseFirstSlice()
                .getItemCount();
    }

    /** A lower bound for any parser built on Jackson: it decodes no value, and one bad line would end it. */
    @Benchmark
    public int tokenizeWithJackson() throws IOException {
        RequestBody body = getNextBody();
        int tokenCount = 0;
        try (JsonParser parser = Json.MAPPER.createParser(body.getArray(), body.getOffset(), body.getLength())) {
            while (parser.nextToken() != null) {
                tokenCount++;
            }
        }
        return tokenCount;
    }

    private RequestBody getNextBody() {
        bodyIndex = (bodyIndex + 1) % BODY_COUNT;
        return bodies.get(bodyIndex);
    }
}
