package io.seqstore.node.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.RequestTrace;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import org.junit.jupiter.api.Test;

class PhaseTraceTest {
    private static final byte[] HIT = {'{', '}'};

    @Test
    void readsTheTimingAfterTheHitsAndLeavesThemUnread() {
        WireWriter response = new WireWriter().writeByteArray(HIT).writeByteArray(HIT);
        WireReader reader = new WireReader(new NodeTiming(10_000_000, 1_000_000, 2_000_000, 3_000_000)
                .appendTo(response)
                .toByteArray());

        assertThat(traceResponse("node-1", reader))
                .contains("barrier;dur=1.0, indexing;dur=2.0, queue;dur=4.0, execution;dur=3.0");
        assertThat(reader.readByteArray()).isEqualTo(HIT);
    }

    @Test
    void acceptsAResponseWithoutTiming() {
        assertThat(traceResponse(
                        "node-1",
                        new WireReader(new WireWriter().writeByteArray(HIT).toByteArray())))
                .contains("desc=\"requests=2 failed=silent\"", "desc=\"node-1\"")
                .doesNotContain("execution");
    }

    @Test
    void keepsANodeNameInsideItsQuotes() {
        assertThat(traceResponse("a\"\\\r\nb\u00e9", new WireReader(new byte[0])))
                .endsWith("desc=\"a????b?\"");
    }

    private static String traceResponse(String nodeName, WireReader response) {
        RequestTrace trace = new RequestTrace();
        try (PhaseTrace phase = new PhaseTrace(trace, "query", "")) {
            RemoteContext context = new RemoteContext(nodeName, 1);
            phase.recordRequest(context);
            phase.recordRequest(new RemoteContext("silent", 2));
            phase.recordResponse(context, System.nanoTime(), response);
        }
        return trace.formatSpans();
    }
}
