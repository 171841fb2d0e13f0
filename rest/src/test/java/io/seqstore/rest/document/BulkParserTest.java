package io.seqstore.rest.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.seqstore.common.StoreException;
import io.seqstore.rest.http.MemoryBudget;
import io.seqstore.rest.http.RequestBody;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BulkParserTest {
    private static final List<String> ACTION_LINES = List.of(
            "{'index':{'_index':'logs','_id':'ID'}}",
            "{'index':{'_id' : 'ID','routing':'r'}}\r",
            "{'create':{'_id':ID}}",
            "{'create':{'routing':'ID'}}",
            "{'create':{}}",
            "\uFEFF{'index':{'_id':'ID','version':7,'version_type':'external'}}",
            "{'update':{'if_seq_no':3,'if_primary_term':1,'_id':'ID'}}");
    private static final List<String> IDS =
            List.of("1", "22", "", "é", "a\\'b", "a','routing':'b", "x".repeat(512), "x".repeat(513));

    private final Random random = new Random(72);

    /** An item that is alone in its body is parsed by Jackson, so this compares the action line cache with Jackson. */
    @Test
    void parsesEachItemAsIfItWereAlone() {
        int acceptedBodyCount = 0;
        for (int i = 0; i < 10_000; i++) {
            ByteArrayOutputStream body = new ByteArrayOutputStream();
            List<String> expected = new ArrayList<>();
            for (int itemIndex = 0; itemIndex < 8 && !expected.contains("malformed"); itemIndex++) {
                byte[] item = generateItem();
                body.writeBytes(item);
                expected.addAll(describeItems(item));
            }
            boolean isMalformed = expected.contains("malformed");
            assertThat(describeItems(body.toByteArray()))
                    .as(() -> body.toString(UTF_8))
                    .isEqualTo(isMalformed ? List.of("malformed") : expected);
            acceptedBodyCount += isMalformed ? 0 : 1;
        }
        assertThat(acceptedBodyCount).isGreaterThan(1000);
    }

    @Test
    void recognizesTheActionLinesOfManyIndices() {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        List<String> expected = new ArrayList<>();
        for (int itemIndex = 0; itemIndex < 500; itemIndex++) {
            byte[] item = ("{\"create\":{\"_index\":\"logs-" + random.nextInt(60) + "\"}}\n{}\n").getBytes(UTF_8);
            body.writeBytes(item);
            expected.addAll(describeItems(item));
        }
        assertThat(describeItems(body.toByteArray())).isEqualTo(expected);
    }

    private byte[] generateItem() {
        String line = ACTION_LINES
                .get(random.nextInt(ACTION_LINES.size()))
                .replace("ID", IDS.get(random.nextInt(IDS.size())));
        byte[] item = (line + "\n{'a':1}\n").replace('\'', '"').getBytes(UTF_8);
        int position = random.nextInt(item.length);
        byte value = (byte) random.nextInt();
        if (random.nextInt(8) == 0 && item[position] != '\n' && value != '\n') {
            item[position] = value;
        }
        return item;
    }

    private static List<String> describeItems(byte[] bytes) {
        RequestBody body =
                new RequestBody(new MemoryBudget("http.max_in_flight_bytes", 1 << 20), 1 << 20, bytes.length);
        body.appendChunk(Unpooled.wrappedBuffer(bytes));
        try {
            WriteItems items = new BulkParser(body, Map.of("index", "default")::get, 1 << 20).parseFirstSlice();
            return IntStream.range(0, items.getItemCount())
                    .mapToObj(items::getHeader)
                    .map(header -> header.action() + " " + header.target().getIndexName() + " " + header.item() + " "
                            + header.failure())
                    .toList();
        } catch (StoreException failure) {
            assertThat(failure.getStatus()).isEqualTo(400);
            return List.of("malformed");
        }
    }
}
