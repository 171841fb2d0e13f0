package io.seqstore.controller.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.MetadataChange;
import io.seqstore.common.metadata.MetadataEntry;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The metadata is far above the limit, as after an upgrade or a smaller heap. */
class MetadataSizeLimitTest {
    private final ModelCluster cluster = new ModelCluster(3, 3);

    @ParameterizedTest
    @ValueSource(strings = {"catalog_waiter", "catalog_lock", "unconfirmed_deletion", "field_set_guard", "field_set"})
    void acceptsTheEntriesThatDeletionsAndWritesNeed(String kind) {
        assertThatCode(() -> checkEntry(kind, "{}")).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(strings = {"security_user", "security_role"})
    void refusesANewCredentialButAcceptsItsChange(String kind) {
        assertThatThrownBy(() -> checkEntry(kind, "{}")).hasMessageContaining("above the limit");
        assertThatCode(() -> checkEntry(kind, "{\"longer\":1}")).doesNotThrowAnyException();
        assertThatThrownBy(() -> checkEntry(kind, "1".repeat(10_000))).hasMessageContaining("above the limit");
        assertThatCode(() -> checkEntry(kind, "2".repeat(10_030))).doesNotThrowAnyException();
    }

    @Test
    void limitsOnlyTheAdditionOfEntriesByTheirCount() {
        cluster.executeTransaction(IntStream.range(0, 50_000)
                .mapToObj(number -> new MetadataChange.PutEntry("test", "name-" + number, "{}", MetadataEntry.ABSENT))
                .toArray(MetadataChange[]::new));

        cluster.executeTransaction(
                new MetadataChange.RequireEntry("test", "absent", MetadataEntry.ABSENT),
                new MetadataChange.PutEntry("other", "name", "{}", MetadataEntry.ABSENT));

        assertThat(cluster.getMetadata().getEntries("test")).hasSize(50_000);
        assertThat(cluster.getMetadata().findEntry("other", "name")).isNotNull();
    }

    private void checkEntry(String kind, String json) {
        ClusterMetadata before = cluster.getMetadata();
        var change = new MetadataChange.PutEntry(kind, "name", json, MetadataEntry.ANY_VERSION);
        cluster.executeTransaction(change);
        new MetadataSizeLimit(1).checkTransaction(before, cluster.getMetadata(), List.of(change));
    }
}
