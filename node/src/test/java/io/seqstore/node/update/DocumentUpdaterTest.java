package io.seqstore.node.update;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.management.ThreadMXBean;
import io.seqstore.common.Json;
import io.seqstore.common.StoreException;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DocumentUpdaterTest {
    @Test
    void mergesObjectsAndReplacesOtherValues() {
        assertThat(applyUpdate("{'a':{'x':1,'y':2},'b':[1,2],'c':'v'}", "{'doc':{'a':{'y':3},'b':[3],'c':{'z':null}}}"))
                .isEqualTo("{'a':{'x':1,'y':3},'b':[3],'c':{'z':null}}");
    }

    @Test
    void keepsTheTextOfNumbers() {
        assertThat(applyUpdate(
                        "{'a':1.10,'b':1e2,'c':123456789012345678901234567890.5,'d':-0.0}", "{'doc':{'e':true}}"))
                .isEqualTo("{'a':1.10,'b':1e2,'c':123456789012345678901234567890.5,'d':-0.0,'e':true}");
    }

    @Test
    void detectsNoOpUnlessDisabled() {
        assertThat(applyUpdate("{'a':{'x':1},'b':[2]}", "{'doc':{'a':{'x':1},'b':[2]}}"))
                .isNull();
        assertThat(applyUpdate("{'a':1}", "{'doc':{'a':1},'detect_noop':false}"))
                .isEqualTo("{'a':1}");
        assertThat(applyUpdate("{'a':1}", "{'doc':{'b':null}}")).isEqualTo("{'a':1,'b':null}");
    }

    @Test
    void upsertsOnlyMissingDocuments() {
        assertThat(applyUpdate(null, "{'doc':{'a':1},'upsert':{'b':2}}")).isEqualTo("{'b':2}");
        assertThat(applyUpdate(null, "{'doc':{'a':1},'doc_as_upsert':true}")).isEqualTo("{'a':1}");
        assertThat(applyUpdate("{}", "{'doc':{'a':1},'upsert':{'b':2}}")).isEqualTo("{'a':1}");
        assertFailure(null, "{'doc':{'a':1}}", 404, "document missing");
    }

    @Test
    void keepsRepeatedKeysThatTheUpdateDoesNotName() {
        assertThat(applyUpdate("{'t':1,'t':2}", "{'doc':{'a':3}}")).isEqualTo("{'t':1,'t':2,'a':3}");
        assertThat(applyUpdate("{'t':1,'t':2}", "{'doc':{'t':1}}")).isEqualTo("{'t':1}");
        assertThat(applyUpdate("{'t':{'x':1},'t':{'y':2}}", "{'doc':{'t':{'y':3}}}"))
                .isEqualTo("{'t':{'x':1,'y':3},'t':{'y':3}}");
        assertThat(applyUpdate(null, "{'doc':{},'upsert':{'t':1,'t':2}}")).isEqualTo("{'t':1,'t':2}");
    }

    @Test
    void refusesRepeatedKeysInTheUpdate() {
        assertFailure("{}", "{'doc':{'a':1},'doc':{'b':2}}", 400, "Duplicate field 'doc'");
        assertFailure("{}", "{'doc':{'a':{'b':1,'b':2}}}", 400, "Duplicate field 'b'");
    }

    @Test
    void allocatesLittleForDenseJson() {
        String array = "[" + "[[[[[[[[1]]]]]]]],".repeat(100_000);
        byte[] source = encodeJson("{'a':" + array + "1],'b':" + array + "1]}");
        byte[] body = encodeJson("{'doc':{'b':" + array + "22]}}");
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        byte[] updated = new DocumentUpdater(16 << 20).applyUpdate("id", source, body);
        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
                .isLessThan(15L * (source.length + body.length));
        assertThat(updated.length).isEqualTo(source.length + 1);
    }

    @Test
    void agreesWithAMergeOfTrees() throws IOException {
        Random random = new Random(1);
        for (int round = 0; round < 20_000; round++) {
            ObjectNode document = generateObject(random, 3);
            ObjectNode changes = generateObject(random, 3);
            ObjectNode expected = mergeTrees(document.deepCopy(), changes);
            ObjectWriter writer =
                    random.nextBoolean() ? Json.MAPPER.writer() : Json.MAPPER.writerWithDefaultPrettyPrinter();
            assertThat(applyUpdate(
                            writer.writeValueAsString(document),
                            " { 'doc' : " + writer.writeValueAsString(changes) + "}"))
                    .isEqualTo(
                            expected.equals(document)
                                    ? null
                                    : expected.toString().replace('"', '\''));
        }
        assertThat(applyUpdate("{'a':[{'x':1,'y':2}]}", "{'doc':{'a':[{'y':2,'x':1}]}}"))
                .isNull();
        assertThat(applyUpdate("{'a':[{'x':1,'y':2}]}", "{'doc':{'a':[{'y':1,'x':2}]}}"))
                .isNotNull();
        assertThat(applyUpdate("{'a':[1,2]}", "{'doc':{'a':[2,1]}}")).isNotNull();
    }

    private static ObjectNode mergeTrees(ObjectNode target, ObjectNode changes) {
        changes.forEachEntry((name, value) -> target.set(
                name,
                target.get(name) instanceof ObjectNode nested && value instanceof ObjectNode nestedChanges
                        ? mergeTrees(nested, nestedChanges)
                        : value));
        return target;
    }

    private static ObjectNode generateObject(Random random, int depth) {
        ObjectNode object = Json.MAPPER.createObjectNode();
        for (int count = depth == 0 ? 0 : random.nextInt(4); count > 0; count--) {
            String name = List.of("", "a", "0:a", "é\n").get(random.nextInt(4));
            switch (random.nextInt(9)) {
                case 0 -> object.put(name, 11 * (random.nextInt(3) - 1));
                case 1 -> object.put(name, "é\t".repeat(random.nextInt(3)));
                case 2 -> object.put(name, random.nextBoolean());
                case 3 -> object.putNull(name);
                case 4 -> object.put(name, 1.5e30);
                case 5 -> object.putArray(name).add(generateObject(random, depth - 1));
                default -> object.set(name, generateObject(random, depth - 1));
            }
        }
        return object;
    }

    @Test
    void namesInvalidFields() {
        assertFailure("{}", "{'script':'x'}", 400, "[script]");
        assertFailure("{}", "{'doc':1}", 400, "[doc]");
        assertFailure("{}", "{}", 400, "doc is missing");
        assertFailure("{}", "{'doc':{'a':[1", 400, "cannot update [id]");
    }

    @Test
    void limitsTheGrowthOfADocument() {
        String text = "x".repeat(9 << 20);
        assertFailure("{'a':'" + text + "'}", "{'doc':{'b':'" + text + "'}}", 400, "would grow [id]");
    }

    @Test
    void updatesADocumentAboveTheLimitOnlyWithoutGrowth() {
        String source = "{'a':'" + "x".repeat(17 << 20) + "','b':1}";
        assertThat(applyUpdate(source, "{'doc':{'b':2}}")).endsWith("'b':2}");
        assertFailure(source, "{'doc':{'b':22}}", 400, "http.max_document_size");
    }

    private static void assertFailure(String source, String body, int expectedStatus, String expectedText) {
        assertThatThrownBy(() -> applyUpdate(source, body))
                .hasMessageContaining(expectedText)
                .isInstanceOfSatisfying(
                        StoreException.class,
                        failure -> assertThat(failure.getStatus()).isEqualTo(expectedStatus));
    }

    private static String applyUpdate(String source, String body) {
        byte[] updated = new DocumentUpdater(16 << 20)
                .applyUpdate("id", source == null ? null : encodeJson(source), encodeJson(body));
        return updated == null ? null : new String(updated, UTF_8).replace('"', '\'');
    }

    private static byte[] encodeJson(String singleQuotedJson) {
        return singleQuotedJson.replace('\'', '"').getBytes(UTF_8);
    }
}
