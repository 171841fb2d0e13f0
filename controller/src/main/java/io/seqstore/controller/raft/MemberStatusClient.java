package io.seqstore.controller.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.seqstore.common.NodeAddress;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.port.Messenger;
import io.seqstore.transport.Handshake;
import io.seqstore.transport.MessageTypes;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** Asks other members for their {@link MemberStatus}. Thread-safe. */
final class MemberStatusClient {
    /** For a caller that acts on each answer as it arrives, so that a silent member delays nothing. */
    private static final long MAX_TIMEOUT_MILLIS = 3_000;

    private static final long MIN_TIMEOUT_MILLIS = 500;

    private final NodeAddress localAddress;
    private final Messenger messenger;
    private final LongSupplier monotonicMillis;
    private final Map<String, Long> lastRoundTripMillisByName = new ConcurrentHashMap<>();

    MemberStatusClient(NodeAddress localAddress, Messenger messenger, LongSupplier monotonicMillis) {
        this.localAddress = localAddress;
        this.messenger = messenger;
        this.monotonicMillis = monotonicMillis;
    }

    /** Completes with the last of the first {@code count} members that answer with a status that meets {@code condition}. */
    CompletableFuture<NodeAddress> waitForStatuses(
            List<NodeAddress> members, int count, Executor executor, Predicate<MemberStatus> condition) {
        CompletableFuture<NodeAddress> result = count == 0 ? completedFuture(localAddress) : new CompletableFuture<>();
        AtomicInteger missingCount = new AtomicInteger(count);
        requestStatuses(members, executor, (member, status) -> {
                    if (condition.test(status) && missingCount.decrementAndGet() == 0) {
                        result.complete(member);
                    }
                })
                .thenRun(() -> {
                    if (!result.isDone()) {
                        result.completeExceptionally(Raft.createUnavailableError(
                                localAddress.name(), "fewer than " + count + " of " + members + " are ready"));
                    }
                });
        return result;
    }

    /** Passes each answer to {@code consumer} on {@code executor}, and completes when every request has ended. */
    CompletableFuture<?> requestStatuses(
            List<NodeAddress> members, Executor executor, BiConsumer<NodeAddress, MemberStatus> consumer) {
        return requestStatuses(members, _ -> MAX_TIMEOUT_MILLIS, executor, consumer);
    }

    /** As {@link #requestStatuses}, for a caller that waits for all members. A silent one delays it only by what its last round trip explains. */
    CompletableFuture<?> collectStatuses(
            List<NodeAddress> members, Executor executor, BiConsumer<NodeAddress, MemberStatus> consumer) {
        return requestStatuses(
                members,
                member -> Math.clamp(
                        2 * lastRoundTripMillisByName.getOrDefault(member.name(), 0L),
                        MIN_TIMEOUT_MILLIS,
                        MAX_TIMEOUT_MILLIS),
                executor,
                consumer);
    }

    private CompletableFuture<?> requestStatuses(
            List<NodeAddress> members,
            ToLongFunction<NodeAddress> timeoutMillis,
            Executor executor,
            BiConsumer<NodeAddress, MemberStatus> consumer) {
        return CompletableFuture.allOf(members.stream()
                .map(member -> requestStatus(member, timeoutMillis.applyAsLong(member))
                        .handleAsync(
                                (response, failure) -> {
                                    if (failure == null) {
                                        consumer.accept(member, MemberStatus.readFrom(response));
                                    }
                                    return member;
                                },
                                executor))
                .toArray(CompletableFuture[]::new));
    }

    CompletableFuture<WireReader> requestStatus(NodeAddress member) {
        return requestStatus(member, MAX_TIMEOUT_MILLIS);
    }

    private CompletableFuture<WireReader> requestStatus(NodeAddress member, long timeoutMillis) {
        long startMillis = monotonicMillis.getAsLong();
        return messenger
                .request(member, MessageTypes.RAFT_MEMBER_STATUS, new WireWriter(0), Duration.ofMillis(timeoutMillis))
                .thenApply(response -> {
                    lastRoundTripMillisByName.put(member.name(), monotonicMillis.getAsLong() - startMillis);
                    return response;
                });
    }

    /** Returns the names of the members that belong to another cluster. {@code executor} must run one task at a time. */
    CompletableFuture<Set<String>> findForeignMembers(List<NodeAddress> members, Executor executor) {
        Set<String> foreignNames = new TreeSet<>();
        return CompletableFuture.allOf(members.stream()
                        .map(member -> requestStatus(member)
                                .whenCompleteAsync(
                                        (_, failure) -> {
                                            if (failure != null
                                                    && Handshake.isClusterUuidRefusal(StoreException.from(failure)
                                                            .getReason())) {
                                                foreignNames.add(member.name());
                                            }
                                        },
                                        executor))
                        .toArray(CompletableFuture[]::new))
                .handle((_, _) -> foreignNames);
    }
}
