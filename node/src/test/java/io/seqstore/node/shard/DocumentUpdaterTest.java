package io.seqstore.node.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.StoreException;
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
    void namesInvalidFields() {
        assertFailure("{}", "{'script':'x'}", 400, "[script]");
        assertFailure("{}", "{'doc':1}", 400, "[doc]");
        assertFailure("{}", "{}", 400, "doc is missing");
        assertFailure("{}", "{'doc':{'a':[1", 400, "cannot update [id]");
    }

    @Test
    void limitsTheGrowthOfADocument() {
        String text = "x".repeat(17 << 20);
        assertFailure("{'a':'" + text + "'}", "{'doc':{'b':'" + text + "'}}", 400, "would grow [id]");
    }

    private static void assertFailure(String source, String body, int expectedStatus, String expectedText) {
        assertThatThrownBy(() -> applyUpdate(source, body))
                .hasMessageContaining(expectedText)
                .isInstanceOfSatisfying(
                        StoreException.class,
                        failure -> assertThat(failure.getStatus()).isEqualTo(expectedStatus));
    }

    private static String applyUpdate(String source, String body) {
        byte[] updated =
                new DocumentUpdater().applyUpdate("id", source == null ? null : encodeJson(source), encodeJson(body));
        return updated == null ? null : new String(updated, UTF_8).replace('"', '\'');
    }

    private static byte[] encodeJson(String singleQuotedJson) {
        return singleQuotedJson.replace('\'', '"').getBytes(UTF_8);
    }
}
