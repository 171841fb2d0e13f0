package io.seqstore.node.catalog;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Json;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.node.snapshot.SnapshotPolicy;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A user who writes {@code 6M} means months, and would lose data after six minutes. */
class RetentionUnitTest {
    @Test
    void dataStreamRefusesMonths() throws IOException {
        var body = Json.MAPPER.readTree("{\"data_retention\":\"6M\"}");

        assertThatThrownBy(() -> DataStreamLifecycle.parseSettings(body)).hasMessageContaining("6M");
    }

    @Test
    void lifecyclePolicyRefusesMonths() throws IOException {
        var body = (ObjectNode) Json.MAPPER.readTree("""
                {"policy":{"phases":{"delete":{"min_age":"6M","actions":{"delete":{}}}}}}""");

        assertThatThrownBy(() -> LifecyclePolicy.preparePolicy(ClusterMetadata.EMPTY, "logs", body))
                .hasMessageContaining("6M");
    }

    @Test
    void snapshotPolicyRefusesMonths() throws IOException {
        var body = Json.MAPPER.readTree("""
                {"schedule":"1d","name":"daily","repository":"backups","retention":{"expire_after":"6M"}}""");

        assertThatThrownBy(() -> SnapshotPolicy.parse(body)).hasMessageContaining("6M");
    }
}
