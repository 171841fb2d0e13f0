package io.seqstore.node.catalog;

import static io.seqstore.node.catalog.RestoredMembers.WriteIndexState.OTHER;
import static io.seqstore.node.catalog.RestoredMembers.WriteIndexState.ROLLS_OVER;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Json;
import io.seqstore.node.catalog.name.IndexGroup;
import io.seqstore.node.catalog.name.IndexGroup.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RestoredMembersTest {
    @Test
    void writeIndexDoesNotDependOnTheOrderOfRestores() {
        Random random = new Random(1);
        for (int round = 0; round < 500; round++) {
            boolean hasLiveIndex = random.nextBoolean();
            IndexGroup alias = hasLiveIndex ? createAlias("app-5") : createAlias();
            List<Integer> generations = new ArrayList<>(List.of(1, 2, 9, 10, 11));
            Collections.shuffle(generations, random);
            int expectedGeneration = hasLiveIndex ? 5 : 0;
            for (int generation : generations) {
                String name = "app-" + generation;
                boolean wasWriteIndex = random.nextBoolean();
                IndexGroup snapshotAlias = wasWriteIndex ? createAlias(name) : createAlias(name, "app-99");
                if (random.nextBoolean()) {
                    snapshotAlias = snapshotAlias.withMember(new Member(name, wasWriteIndex, null));
                }
                boolean hadWriteIndex = alias.findWriteMember() != null;

                alias = RestoredMembers.addAliasMember(alias, ROLLS_OVER, snapshotAlias, name);

                if (wasWriteIndex && !hasLiveIndex) {
                    expectedGeneration = Math.max(expectedGeneration, generation);
                }
                assertThat(alias.members())
                        .filteredOn(member -> Boolean.TRUE.equals(member.isWriteIndex()))
                        .hasSizeLessThan(2);
                assertThat(alias.findWriteMember() != null || !hadWriteIndex)
                        .as("%s", alias)
                        .isTrue();
                if (expectedGeneration > 0) {
                    assertThat(alias.requireWriteMember("app").indexName())
                            .as("%s", alias)
                            .isEqualTo("app-" + expectedGeneration);
                }
            }
        }
    }

    @Test
    void readAliasThatIsRestoredOneIndexAtATimeGetsNoWriteIndex() {
        IndexGroup snapshotAlias = createAlias("east", "west");
        IndexGroup alias = createAlias();
        for (String name : snapshotAlias.listIndexNames()) {
            alias = RestoredMembers.addAliasMember(alias, OTHER, snapshotAlias, name);
        }

        assertThat(alias.withoutOrigins()).isEqualTo(snapshotAlias);
    }

    @Test
    void liveIndexKeepsTheWriteRoleAlthoughItsSnapshotHasNone() {
        IndexGroup alias = RestoredMembers.addAliasMember(createAlias("v2"), OTHER, createAlias("v1", "v2"), "v1");

        assertThat(alias.hasWriteIndex("v2")).isTrue();
    }

    @Test
    void groupWithoutOriginsHasNoNewJsonKey() {
        IndexGroup alias = RestoredMembers.addAliasMember(createAlias("live"), OTHER, createAlias("old"), "old");

        assertThat(Json.MAPPER.valueToTree(alias).toString()).contains("origin");
        assertThat(Json.MAPPER.valueToTree(alias.withoutOrigins()).toString()).doesNotContain("origin");
    }

    private static IndexGroup createAlias(String... indexNames) {
        return new IndexGroup(
                false,
                Stream.of(indexNames).map(name -> new Member(name, null, null)).toList());
    }
}
