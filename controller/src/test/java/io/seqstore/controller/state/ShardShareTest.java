package io.seqstore.controller.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.MetadataChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The cluster has room for 10,000 copies. A tenant's indices start with its name. */
class ShardShareTest {
    private final ModelCluster cluster = new ModelCluster(2, 2);

    @Test
    void leavesASixteenthOfWhatATenantHolds() {
        assertThatThrownBy(() -> planCreation("first", 4_706, 1)).hasMessageContaining("9412 shard copies");
        cluster.executeTransaction(planCreation("first", 4_705, 1));

        assertThatThrownBy(() -> planCreation("first-2", 2, 0))
                .matches(failure -> CapacityLimit.isExceededIn(StoreException.from(failure)));
        cluster.executeTransaction(planCreation("second", 500, 0));
        cluster.executeTransaction(planCreation("third", 50, 0));
    }

    @Test
    void refusesTheSecondOfTwoConcurrentCreations() {
        MetadataChange[] concurrent = planCreation("first-2", 2_400, 1);
        cluster.executeTransaction(planCreation("first-1", 2_400, 1));

        assertThatThrownBy(() -> cluster.executeTransaction(concurrent))
                .matches(failure -> StoreException.from(failure).getType().equals(MetadataChange.CONFLICT_TYPE));
        assertThat(cluster.getMetadata().findIndex("first-2")).isNull();
    }

    @Test
    void countsAddedReplicas() {
        cluster.executeTransaction(planCreation("first", 4_900, 0));
        long indexId = cluster.getMetadata().getIndex("first").indexId();
        String key = "index.number_of_replicas";

        for (MetadataChange update : List.of(
                new MetadataChange.UpdateSettings(indexId, Map.of(key, "1"), List.of()),
                new MetadataChange.UpdateSettings(indexId, Map.of(), List.of(key)))) {
            assertThatThrownBy(() -> planChange("first", update)).hasMessageContaining("9800 shard copies");
        }
        assertThat(planChange("first", new MetadataChange.UpdateSettings(indexId, Map.of(key, "0"), List.of())))
                .hasSize(1);
    }

    private MetadataChange[] planCreation(String name, int shardCount, int replicaCount) {
        Map<String, String> settings = Map.of(
                "index.number_of_shards",
                Integer.toString(shardCount),
                "index.number_of_replicas",
                Integer.toString(replicaCount));
        return planChange(name.split("-", 2)[0], new MetadataChange.CreateIndex(name, settings, "{}"));
    }

    private MetadataChange[] planChange(String tenantName, MetadataChange change) {
        List<MetadataChange> changes = new ArrayList<>(List.of(change));
        changes.addAll(
                ShardShare.planConditions(cluster.getMetadata(), List.of(change), name -> name.startsWith(tenantName)));
        return changes.toArray(MetadataChange[]::new);
    }
}
