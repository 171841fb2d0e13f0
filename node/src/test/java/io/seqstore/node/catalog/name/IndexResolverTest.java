package io.seqstore.node.catalog.name;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.Json;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.EntryKey;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.IndexSettings;
import io.seqstore.common.metadata.MappingVersion;
import io.seqstore.common.metadata.MetadataDelta;
import io.seqstore.common.metadata.MetadataEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class IndexResolverTest {
    private static final String OLD_BACKING_INDEX = ".ds-logs-app-2027.01.01-000001";
    private static final String NEW_BACKING_INDEX = ".ds-logs-app-2027.01.02-000002";

    private final ClusterMetadata metadata = createMetadata();

    @Test
    void expandsPatternsGroupsAndExclusions() {
        assertThat(resolveIndices("logs-*", Map.of()))
                .containsExactly(OLD_BACKING_INDEX, NEW_BACKING_INDEX, "logs-plain");
        assertThat(resolveIndices("logs-*,-logs-app", Map.of())).containsExactly("logs-plain");
        assertThat(resolveIndices("logs-app,-*000001", Map.of())).containsExactly(NEW_BACKING_INDEX);
        assertThat(resolveIndices("both,secret", Map.of())).containsExactly("logs-plain", "secret");
        assertThat(resolveIndices("*000001", Map.of())).isEmpty();
        assertThat(resolveIndices("*000001", Map.of("expand_wildcards", "all"))).containsExactly(OLD_BACKING_INDEX);
        assertThat(resolveIndices("absent,secret", Map.of("ignore_unavailable", "true")))
                .containsExactly("secret");
        assertThatThrownBy(() -> resolveIndices("absent,secret", Map.of())).hasMessage("no such index [absent]");
        assertThatThrownBy(() -> resolveIndices("x*,secret", Map.of("allow_no_indices", "false")))
                .hasMessage("no such index [x*]");
    }

    @Test
    void keepsIndicesThatAPatternSelectsWhenTheirAliasIsExcluded() {
        assertThat(resolveIndices("logs-p*,-both", Map.of())).containsExactly("logs-plain");
        assertThat(resolveIndices("logs-p*,b*,-both", Map.of())).containsExactly("logs-plain");
        assertThat(resolveIndices("both,-secret", Map.of())).containsExactly("logs-plain");
        assertThat(resolveIndices("logs-p*,-b*", Map.of())).isEmpty();
        assertThat(resolveIndices(".ds-*,-logs-app", Map.of())).isEmpty();
    }

    @Test
    void dropsTheIndicesOfAFilteredAliasThatAnExcludedPatternMatches() {
        var alias = new IndexGroup(false, List.of(new IndexGroup.Member("secret", null, "{\"match_all\":{}}")));
        var entry = new MetadataEntry(
                IndexGroup.ENTRIES.getKey("hold"),
                2,
                Json.MAPPER.valueToTree(alias).toString());
        ClusterMetadata aliased = metadata.applyDelta(new MetadataDelta(
                1, 2, "uuid", List.of(), List.of(), List.of(), List.of(), List.of(), List.of(entry), List.of()));

        assertThat(new IndexResolver(aliased, IndexOptions.DEFAULT, _ -> true).resolveIndices("s*,-h*"))
                .isEmpty();
    }

    @Test
    void refusesRemoteClustersAndSelectors() {
        for (String part : List.of("eu:logs-*", "*:logs-*", "eu:logs", "eu:<logs-{now/d}>", "-eu:*")) {
            assertThatThrownBy(() -> resolveIndices("secret," + part, Map.of("ignore_unavailable", "true")))
                    .hasMessageContaining("remote cluster");
        }
        assertThatThrownBy(() -> resolveIndices("logs-*::failures", Map.of())).hasMessageContaining("selector");
        assertThat(resolveIndices("secret,<logs-{now/d{uuuu|+02:00}}*>", Map.of()))
                .containsExactly("secret");
    }

    @Test
    void authorizesConcreteIndicesAndDataStreams() {
        IndexResolver resolver = new IndexResolver(
                metadata, IndexOptions.DEFAULT, name -> name.startsWith("logs-") || name.equals("both"));
        assertThat(resolver.resolveNames("_all")).containsExactly("logs-app", "logs-plain");
        assertThat(resolver.resolveSingleIndex(OLD_BACKING_INDEX).name()).isEqualTo(OLD_BACKING_INDEX);
        for (String expression : List.of("secret", "both", "absent", "<secret>")) {
            assertThatThrownBy(() -> resolver.resolveIndices(expression)).hasMessageContaining("unauthorized");
        }
    }

    private List<String> resolveIndices(String expression, Map<String, String> parameters) {
        return new IndexResolver(metadata, IndexOptions.parse(parameters::get), name -> true)
                .resolveIndices(expression).stream().map(IndexMetadata::name).toList();
    }

    private static ClusterMetadata createMetadata() {
        List<IndexMetadata> indices = new ArrayList<>();
        for (String name : List.of(OLD_BACKING_INDEX, NEW_BACKING_INDEX, "logs-plain", "secret")) {
            IndexSettings settings = IndexSettings.parse(Map.of("hidden", String.valueOf(name.startsWith("."))));
            indices.add(
                    new IndexMetadata(indices.size() + 1, name, 0, settings, List.of(new MappingVersion("{}", 1000))));
        }
        List<MetadataEntry> groups = List.of(
                createGroup("logs-app", true, OLD_BACKING_INDEX, NEW_BACKING_INDEX),
                createGroup("both", false, "logs-plain", "secret"));
        return ClusterMetadata.EMPTY.applyDelta(new MetadataDelta(
                0, 1, "uuid", List.of(), List.of(), indices, List.of(), List.of(), groups, List.of()));
    }

    private static MetadataEntry createGroup(String name, boolean isDataStream, String... indexNames) {
        IndexGroup group = new IndexGroup(
                isDataStream,
                Arrays.stream(indexNames)
                        .map(indexName -> new IndexGroup.Member(indexName, null, null))
                        .toList());
        return new MetadataEntry(
                new EntryKey(IndexGroup.ENTRIES.getKind(), name),
                1,
                Json.MAPPER.valueToTree(group).toString());
    }
}
