package io.seqstore.node.catalog.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What clients have asked for and written, and whether that permits a deletion. It reads no metadata, and uses no planner. */
final class ExpiryChecker {
    static final int UNLIMITED_DAYS = 100_000;

    record Policy(int deleteDays, boolean archives, boolean keepsArchive, boolean waitsForSnapshot) {}

    record Retention(boolean isEnabled, int days) {
        static final Comparator<Retention> ORDER =
                Comparator.nullsLast(Comparator.comparingInt(Retention::getEffectiveDays));

        int getEffectiveDays() {
            return isEnabled ? days : UNLIMITED_DAYS;
        }
    }

    /** @param isThroughStream false if the request named the index, which promises no minimum age */
    record Line(int shardNumber, long sequenceNumber, long writeMillis, boolean isThroughStream) {}

    static final class Index {
        final List<Line> lines = new ArrayList<>();

        @Nullable
        String policyName;

        boolean prefersPolicy;

        @Nullable
        List<Line> archivedLines;

        @Nullable
        String archiveName;

        Index(@Nullable String policyName, boolean prefersPolicy) {
            this.policyName = policyName;
            this.prefersPolicy = prefersPolicy;
        }

        /** Returns what a snapshot has of the index. */
        Index createCopy() {
            Index copy = new Index(policyName, prefersPolicy);
            copy.lines.addAll(lines);
            return copy;
        }
    }

    final Map<String, Policy> policies = new HashMap<>();
    final Map<Long, Index> indices = new HashMap<>();

    @Nullable
    Retention retention;

    /** @param savedIndex from the latest snapshot, or null if that lacks the index */
    void checkDeletion(
            Index index, boolean isMember, long nowMillis, @Nullable Index savedIndex, boolean deletesArchive) {
        Policy policy = policies.get(index.policyName);
        boolean followsPolicy = policy != null && index.prefersPolicy;
        int days = followsPolicy
                ? policy.deleteDays
                : isMember && retention != null ? retention.getEffectiveDays() : UNLIMITED_DAYS;
        assertThat(days).as("days that the deleted index was to be kept").isLessThan(UNLIMITED_DAYS);
        assertThat(index.lines)
                .as("lines of the stream that are younger than %d days", days)
                .noneMatch(line -> line.isThroughStream
                        && nowMillis - line.writeMillis < Duration.ofDays(days).toMillis());
        if (followsPolicy && policy.waitsForSnapshot) {
            assertThat(savedIndex == null ? null : savedIndex.lines)
                    .as("lines in the snapshot")
                    .isEqualTo(index.lines);
        }
        if (followsPolicy && policy.archives && policy.keepsArchive) {
            assertThat(index.archivedLines).as("lines in the archive").isEqualTo(index.lines);
        }
        if (deletesArchive) {
            assertThat(policy != null && !policy.keepsArchive && policy.deleteDays < UNLIMITED_DAYS)
                    .as("the policy asks for the deletion of the archive")
                    .isTrue();
        }
    }
}
