package io.seqstore.node.catalog.lifecycle;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.node.catalog.transaction.EntryType;
import io.seqstore.node.catalog.transaction.MetadataAccess;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the repositories that indices wait for, each on a thread of its own, and keeps the reasons of failed reads in the metadata for
 * {@link LifecycleStep}. Thread-safe.
 */
final class RepositoryChecks {
    private static final Logger LOGGER = LoggerFactory.getLogger(RepositoryChecks.class);

    /** By subject. It needs no feature level, because only {@code _ilm/explain} reads it. */
    private static final EntryType<String> FAILURES = new EntryType<>("lifecycle_failure", String.class);

    /** A read continues after this time, but its delay is reported. */
    private static final Duration REPORT_DELAY = Duration.ofSeconds(10);

    private static final int MAX_REASON_LENGTH = 1000;

    private final MetadataAccess metadataAccess;

    /** By subject, its latest check while that runs. */
    private final Map<String, Check> runningChecks = new ConcurrentHashMap<>();

    /** @param source identifies what {@code task} reads */
    record Check(List<String> source, Runnable task) {}

    RepositoryChecks(MetadataAccess metadataAccess) {
        this.metadataAccess = metadataAccess;
    }

    static String formatPolicySubject(String snapshotPolicyName) {
        return "the repository of snapshot policy [" + snapshotPolicyName + "]";
    }

    static String formatRepositorySubject(String repositoryName) {
        return "repository [" + repositoryName + "]";
    }

    static @Nullable String findFailure(ClusterMetadata metadata, String subject) {
        return FAILURES.findValue(metadata, subject);
    }

    /** Starts {@code check}, unless the previous one of {@code subject} still reads the same source. */
    void startCheck(String subject, Check check) {
        if (check.equals(runningChecks.merge(
                subject, check, (running, _) -> running.source.equals(check.source) ? running : check))) {
            Thread.startVirtualThread(() -> {
                try {
                    runCheck(subject, check);
                } finally {
                    runningChecks.remove(subject, check);
                }
            });
        }
    }

    private void runCheck(String subject, Check check) {
        CompletableFuture<String> reason = CompletableFuture.runAsync(check.task, Thread::startVirtualThread)
                .handle((_, failure) -> failure == null
                        ? ""
                        : "cannot read " + subject + ": "
                                + StoreException.from(failure).getReason());
        String delayReason = subject + " has not responded within " + REPORT_DELAY.toSeconds() + " s";
        String firstReason = reason.copy()
                .completeOnTimeout(delayReason, REPORT_DELAY.toSeconds(), TimeUnit.SECONDS)
                .join();
        if (firstReason.equals(delayReason)
                && isLatest(subject, check)
                && findFailure(metadataAccess.getMetadata(), subject) == null) {
            recordFailure(subject, delayReason);
        }
        String text = reason.join();
        if (isLatest(subject, check)) {
            recordFailure(
                    subject, text.isEmpty() ? null : text.substring(0, Math.min(text.length(), MAX_REASON_LENGTH)));
        }
    }

    private boolean isLatest(String subject, Check check) {
        return check.equals(runningChecks.get(subject));
    }

    /** Removes the failures that no index waits for. Blocks. */
    void retainFailures(Set<String> subjects) {
        FAILURES.getValues(metadataAccess.getMetadata()).keySet().stream()
                .filter(subject -> !subjects.contains(subject))
                .forEach(subject -> recordFailure(subject, null));
    }

    private void recordFailure(String subject, @Nullable String reason) {
        if (Objects.equals(reason, findFailure(metadataAccess.getMetadata(), subject))) {
            return;
        }
        if (reason != null) {
            LOGGER.warn("lifecycle policies are delayed: {}", reason);
        }
        try {
            metadataAccess.commitUnannouncedChanges(
                    null,
                    metadata -> Objects.equals(reason, findFailure(metadata, subject))
                            ? List.of()
                            : List.of(FAILURES.createChange(metadata, subject, reason)));
        } catch (RuntimeException failure) {
            LOGGER.debug("cannot record the state of {}", subject, failure);
        }
    }
}
