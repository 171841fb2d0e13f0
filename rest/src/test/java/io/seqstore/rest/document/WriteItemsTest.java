package io.seqstore.rest.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.StoreException;
import io.seqstore.common.batch.WriteAction;
import org.junit.jupiter.api.Test;

/** What a resend, after a moved alias or a refusal, keeps of the work of pipelines. */
class WriteItemsTest {
    private static final byte[] OUTPUT = "{\"a\":1}".getBytes(UTF_8);

    private final WriteItems items = new WriteItems("{}".getBytes(UTF_8), 100);
    private final WriteHeader header = items.createHeader(WriteAction.INDEX, "logs", null, _ -> null);

    @Test
    void resendsTheOutputOfAPipelineWithoutRunningItAgain() {
        items.addItem(header, 0, 2);
        items.replaceItem(0, header, OUTPUT, /* isProcessed= */ true);

        WriteItems.Item resent = items.renewTargets(new int[] {0}).getItem(0);

        assertThat(resent.source()).isEqualTo(OUTPUT);
        assertThat(resent.isProcessed()).isTrue();
    }

    @Test
    void reportsTheTargetThatAPipelineChoosesDuringAResend() {
        items.addItem(header, 0, 2);
        items.addItem(header, 0, 2);
        items.failItemsFrom(1, StoreException.ofOverload("refused"));

        WriteItems resent = items.renewTargets(new int[] {1});
        assertThat(resent.getItem(0).failure()).isNull();
        assertThat(resent.getItem(0).sourceLength()).isEqualTo(2);
        resent.replaceItem(0, resent.redirectHeader(resent.getHeader(0), "other"), OUTPUT, /* isProcessed= */ false);

        assertThat(items.getHeader(1).target().getIndexName()).isEqualTo("other");
    }
}
