package io.seqstore.search.query.sort;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.Json;
import io.seqstore.search.value.TypedValue;
import io.seqstore.search.value.ValueType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class HitListTest {
    private static final HitOrder ORDER =
            HitOrder.parse(Json.MAPPER.createArrayNode().add("first"));

    private static @Nullable TypedValue createValue(SplittableRandom random) {
        return switch (random.nextInt(8)) {
            case 0 -> null;
            case 1 -> TypedValue.ofBytes(ValueType.STRING, new BytesRef("k" + random.nextInt(5)));
            case 2 -> TypedValue.ofDouble(ValueType.DOUBLE, random.nextInt(20) + 0.5);
            case 3 -> TypedValue.ofNumber(ValueType.LONG, random.nextBoolean() ? Long.MIN_VALUE : Long.MAX_VALUE);
            default -> TypedValue.ofNumber(ValueType.LONG, random.nextInt(20));
        };
    }

    private static List<String> describeHits(List<Hit> hits) {
        return hits.stream()
                .map(hit -> hit.shardIndex() + " " + hit.document() + " " + hit.score() + " "
                        + Arrays.toString(hit.sortValues()))
                .toList();
    }

    @Test
    void mergingSortedListsEqualsSortingAllHits() {
        for (int seed = 0; seed < 500; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            HitOrder order = random.nextBoolean() ? ORDER : ORDER.withCollapseField("second");
            int limit = random.nextInt(1, 40);
            List<Hit> allHits = new ArrayList<>();
            List<Hit> merged = List.of();
            for (int node = 0; node < 5; node++) {
                List<Hit> hits = new ArrayList<>();
                for (int document = random.nextInt(30); document > 0; document--) {
                    @Nullable TypedValue[] values = new TypedValue[order.keys().size()];
                    Arrays.setAll(values, _ -> createValue(random));
                    float score = random.nextBoolean() ? Float.NaN : random.nextFloat();
                    hits.add(new Hit(2 * node + random.nextInt(2), Integer.MAX_VALUE / document, score, values));
                }
                hits.sort(order);
                allHits.addAll(hits);
                merged = HitList.mergeHits(merged, hits.iterator(), order, limit);
            }
            Set<@Nullable TypedValue> groups = new HashSet<>();
            List<Hit> expected = allHits.stream()
                    .sorted(order)
                    .filter(hit -> !order.collapses() || groups.add(hit.getGroup()))
                    .limit(limit)
                    .toList();
            assertThat(describeHits(merged)).isEqualTo(describeHits(expected));
        }
    }
}
