package io.seqstore.node.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seqstore.common.ShardId;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.node.search.TailCursor.Delivery;
import io.seqstore.node.search.TailCursor.Position;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TailCursorTest {
    /** Shards appear and grow, each page reads views of any age, and many shards have matches at equal sequence numbers. */
    @Test
    void deliversEachMatchOnce() {
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            long[] operationCounts = new long[6];
            List<Delivery> matches = new ArrayList<>();
            List<Delivery> delivered = new ArrayList<>();
            TailCursor cursor = new TailCursor("cluster", Map.of());
            boolean hasMore = true;
            for (int round = 0; round < 40 || hasMore; round++) {
                boolean isWriting = round < 39;
                Map<ShardId, Position> viewEnds = new HashMap<>();
                for (int shard = 0; shard < Math.min(operationCounts.length, 1 + round / 3); shard++) {
                    ShardId shardId = new ShardId(1 + shard / 2, shard % 2);
                    for (int count = isWriting ? random.nextInt(8) : 0; count > 0; count--) {
                        Delivery operation = new Delivery(shardId, operationCounts[shard]++);
                        if (random.nextBoolean()) {
                            matches.add(operation);
                        }
                    }
                    long lag = isWriting ? random.nextInt(20) : 0;
                    viewEnds.put(shardId, new Position(1, Math.max(-1, operationCounts[shard] - 1 - lag)));
                }
                int size = 1 + random.nextInt(8);
                Collections.shuffle(matches, random);
                List<Delivery> page = selectPage(matches, cursor, viewEnds, size);
                delivered.addAll(page);
                boolean isTruncated = page.size() == size;
                hasMore = isTruncated || cursor.excludesOperations(viewEnds);
                cursor = TailCursor.parse(
                        cursor.advance(viewEnds, page, isTruncated).encode());
            }
            assertThat(delivered).as("seed=%d", seed).containsExactlyInAnyOrderElementsOf(matches);
        }
    }

    @Test
    void busyNewShardDoesNotStarveAnOldOne() {
        ShardId oldShard = new ShardId(1, 0);
        ShardId newShard = new ShardId(2, 0);
        Delivery oldMatch = new Delivery(oldShard, 1_000_000);
        List<Delivery> matches = new ArrayList<>(List.of(oldMatch));
        List<Delivery> delivered = new ArrayList<>();
        TailCursor cursor = new TailCursor("cluster", Map.of(oldShard, new Position(1, oldMatch.seqNo() - 1)));
        long operationCount = 0;
        for (int pageNumber = 0; pageNumber < 3; pageNumber++) {
            for (int count = 0; count < 20; count++) {
                matches.add(new Delivery(newShard, operationCount++));
            }
            Map<ShardId, Position> viewEnds =
                    Map.of(oldShard, new Position(1, oldMatch.seqNo()), newShard, new Position(1, operationCount - 1));
            List<Delivery> page = selectPage(matches, cursor, viewEnds, 10);
            delivered.addAll(page);
            cursor = TailCursor.parse(
                    cursor.advance(viewEnds, page, page.size() == 10).encode());
        }

        assertThat(delivered).contains(oldMatch);
    }

    private static List<Delivery> selectPage(
            List<Delivery> matches, TailCursor cursor, Map<ShardId, Position> viewEnds, int size) {
        return matches.stream()
                .filter(match -> match.seqNo() > cursor.getSeqNo(match.shardId())
                        && match.seqNo() <= cursor.getLimitSeqNo(match.shardId())
                        && match.seqNo() <= viewEnds.get(match.shardId()).seqNo())
                .sorted(Comparator.comparingLong(Delivery::seqNo))
                .limit(size)
                .toList();
    }

    @Test
    void refusesEveryTruncationExceptTheOneBeforeTheLimits() {
        TailCursor cursor = new TailCursor(
                "cluster",
                Map.of(
                        new ShardId(7, 1), new Position(1, 1L << 40, 1L << 41),
                        new ShardId(8, 0), new Position(2, 5, 100_000)));
        String text = cursor.encode();
        // An absent limit takes one byte.
        int positionBytes = Base64.getUrlDecoder().decode(cursor.withoutLimits().encode()).length - 2;
        int validLength = Math.ceilDiv(4 * positionBytes, 3);

        assertThat(TailCursor.parse(text)).isEqualTo(cursor);
        assertThat(TailCursor.parse(text.substring(0, validLength))).isEqualTo(cursor.withoutLimits());
        for (int length = 0; length < text.length(); length++) {
            String prefix = text.substring(0, length);
            if (length != validLength) {
                assertThatThrownBy(() -> TailCursor.parse(prefix), "length=%d", length)
                        .isInstanceOfSatisfying(
                                StoreException.class,
                                failure -> assertThat(failure.getStatus()).isEqualTo(400));
            }
        }
    }

    /** The limits follow these bytes. A cursor without them loses no match. */
    @Test
    void readsACursorOfRelease040AndRefusesEachTruncation() {
        WireWriter writer =
                new WireWriter().writeVarInt(1).writeString("cluster").writeVarInt(1);
        writer.writeVarLong(7).writeVarInt(1).writeVarLong(1).writeVarLong((1L << 40) + 1);
        String text = Base64.getUrlEncoder().withoutPadding().encodeToString(writer.toByteArray());
        TailCursor expected = new TailCursor("cluster", Map.of(new ShardId(7, 1), new Position(1, 1L << 40)));

        assertThat(TailCursor.parse(text)).isEqualTo(expected);
        assertThat(Base64.getUrlDecoder().decode(expected.encode())).startsWith(writer.toByteArray());
        for (int length = 0; length < text.length(); length++) {
            String prefix = text.substring(0, length);
            assertThatThrownBy(() -> TailCursor.parse(prefix))
                    .isInstanceOf(StoreException.class)
                    .hasMessageContaining("[cursor]");
        }
    }
}
