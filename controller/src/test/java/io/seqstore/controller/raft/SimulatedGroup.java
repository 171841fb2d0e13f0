package io.seqstore.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.microraft.model.message.RaftMessage;
import io.seqstore.common.Endpoint;
import io.seqstore.common.NodeAddress;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import io.seqstore.controller.port.EventLoop;
import io.seqstore.controller.port.MemoryRuntimeRecord;
import io.seqstore.controller.port.Messenger;
import io.seqstore.storage.io.MemoryDisk;
import io.seqstore.transport.MessageTypes;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Raft members on simulated time, disks and links. It checks that a term has one leader, that all members apply the same
 * entries, and that a confirmed leader has applied everything that any member had applied before.
 */
final class SimulatedGroup {
    static final Path DATA_DIRECTORY = Path.of("/data");

    private record Event(long timeMillis, long order, Runnable action) {}

    /** What outlives a process. */
    static final class Machine {
        final NodeAddress address;
        MemoryDisk disk = new MemoryDisk();
        MemoryRuntimeRecord runtimeRecord = new MemoryRuntimeRecord();
        long fsyncMillis;
        Member member;

        Machine(String name) {
            address = new NodeAddress(name, new Endpoint(name, 9300));
        }
    }

    final SplittableRandom random;
    final Map<String, Machine> machines = new TreeMap<>();
    /** Each is the sender's name followed by the receiver's. */
    final Set<String> blockedLinks = new HashSet<>();

    /** The members that form a group of their own, to which the checks do not apply. */
    final Set<String> uncheckedNames = new HashSet<>();

    List<NodeAddress> configuredVoters;
    int snapshotInterval = 16;
    int maxDelayMillis = 2;
    double lossProbability;
    long nowMillis;
    long sentBytes;

    private final Queue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::timeMillis).thenComparingLong(Event::order));
    private final Map<String, Long> deliveryTimesMillis = new HashMap<>();
    private final Map<Long, String> leadersByTerm = new HashMap<>();
    private final TreeMap<Long, Long> checksumsByIndex = new TreeMap<>(Map.of(0L, 0L));
    private long eventCount;
    private long payloadCount;
    private String violation;

    /** Returns once the group has formed. */
    SimulatedGroup(long seed, String... voterNames) {
        random = new SplittableRandom(seed);
        configuredVoters =
                Arrays.stream(voterNames).map(name -> getMachine(name).address).toList();
        machines.keySet().forEach(this::startMember);
        runFor(300);
        Raft first = getMember(voterNames[0]).raft;
        join(first.fetchStatuses())
                .forEach((name, status) -> getMember(name).raft.approveRejoin(status.gateId()));
        waitUntil(() -> findLeader() != null && machines.keySet().stream().allMatch(this::isCurrent));
    }

    Machine getMachine(String name) {
        return machines.computeIfAbsent(name, Machine::new);
    }

    Member getMember(String name) {
        return getMachine(name).member;
    }

    boolean isCurrent(String name) {
        return getMember(name) != null && getMember(name).directory.getState() == DirectoryState.CURRENT;
    }

    /** Returns the running leader with the highest term, or null. */
    Member findLeader() {
        return machines.values().stream()
                .map(machine -> machine.member)
                .filter(member -> member != null && member.leaderTerm > 0)
                .max(Comparator.comparingLong(member -> member.leaderTerm))
                .orElse(null);
    }

    Member waitForLeader() {
        waitUntil(() -> findLeader() != null);
        return findLeader();
    }

    List<String> findFollowers() {
        Member leader = waitForLeader();
        return leader.raft.getVoters().stream()
                .map(NodeAddress::name)
                .filter(name -> !name.equals(leader.name))
                .toList();
    }

    long getCommittedIndex() {
        return checksumsByIndex.lastKey();
    }

    /** Summarizes a run. */
    List<Long> getTrace() {
        return List.of(eventCount, sentBytes, checksumsByIndex.lastEntry().getValue());
    }

    void startMember(String name) {
        if (getMember(name) == null) {
            getMachine(name).member = new Member(getMachine(name));
            getMember(name).raft.start();
        }
    }

    /** The other members notice the closed connections only if {@code detected}. */
    void killMember(String name, boolean detected) {
        getMachine(name).member = null;
        for (Machine other : machines.values()) {
            Member member = other.member;
            if (detected && member != null) {
                // The end of a connection follows its last message.
                long delayMillis = Math.max(0, deliveryTimesMillis.getOrDefault(name + member.name, 0L) - nowMillis);
                scheduleEvent(
                        delayMillis + random.nextInt(1, 2 + maxDelayMillis),
                        () -> member.raft.handleNodeDisconnected(name));
            }
        }
    }

    void losePower(String name) {
        Machine machine = getMachine(name);
        machine.disk = machine.disk.copyAfterPowerLoss(random);
        machine.runtimeRecord = new MemoryRuntimeRecord();
        killMember(name, false);
    }

    /** Delivers a message that was sent to an earlier process of the receiver. */
    void deliverMessage(String receiverName, RaftMessage message) {
        Member sender = getMember(((Voter) message.getSender()).getId());
        getMember(receiverName)
                .handleMessage(sender, MessageTypes.RAFT_MESSAGE, MicroRaftCodec.encodeMessage(message, 0));
    }

    void isolateMembers(List<String> names) {
        for (String name : names) {
            machines.keySet().stream()
                    .filter(other -> !names.contains(other))
                    .forEach(other -> blockedLinks.addAll(List.of(name + other, other + name)));
        }
    }

    CompletableFuture<?> appendEntry(Member leader, int byteCount) {
        byte[] payload =
                Arrays.copyOf(new WireWriter().writeLong(++payloadCount).toByteArray(), byteCount);
        long payloadId = payloadCount;
        return leader.raft
                .appendEntry(leader.leaderTerm, payload)
                .thenRun(() -> verify(leader.appliedIds.contains(payloadId), "an acknowledged entry was not applied"));
    }

    CompletableFuture<?> confirmLeadership(Member leader) {
        long committedIndex = getCommittedIndex();
        return leader.raft
                .confirmLeadership(leader.leaderTerm)
                .thenRun(() -> verify(
                        leader.appliedIndex >= committedIndex,
                        leader.name + " read index=" + leader.appliedIndex + " after index=" + committedIndex));
    }

    /** Retries until one entry is committed. */
    void commitEntry(int byteCount) {
        for (int attempt = 0; !succeeds(appendEntry(waitForLeader(), byteCount)); attempt++) {
            assertThat(attempt).as("attempts to commit").isLessThan(100);
            runFor(100);
        }
    }

    boolean succeeds(CompletableFuture<?> future) {
        return runUntil(future::isDone, 30_000) && !future.isCompletedExceptionally();
    }

    <T> T join(CompletableFuture<T> future) {
        waitUntil(future::isDone);
        return future.join();
    }

    void scheduleEvent(long delayMillis, Runnable action) {
        events.add(new Event(nowMillis + delayMillis, eventCount++, action));
    }

    void runFor(long durationMillis) {
        runUntil(() -> false, durationMillis);
    }

    void waitUntil(BooleanSupplier condition) {
        assertThat(runUntil(condition, 120_000))
                .as(() -> "condition within 120 s; members=" + this)
                .isTrue();
    }

    @Override
    public String toString() {
        return machines.values().stream()
                .map(machine -> machine.member)
                .toList()
                .toString();
    }

    private boolean runUntil(BooleanSupplier condition, long timeoutMillis) {
        long deadlineMillis = nowMillis + timeoutMillis;
        while (!condition.getAsBoolean()) {
            if (events.isEmpty() || events.element().timeMillis > deadlineMillis) {
                nowMillis = deadlineMillis;
                return false;
            }
            nowMillis = events.element().timeMillis;
            events.remove().action.run();
            if (violation != null) {
                throw new AssertionError(violation);
            }
        }
        return true;
    }

    /** Does not throw, since the caller may be MicroRaft or a future. */
    private void verify(boolean condition, String description) {
        if (!condition && violation == null) {
            violation = description + " at timeMillis=" + nowMillis;
        }
    }

    /** One process. Its state is a checksum of the applied entries. */
    final class Member implements EventLoop, Messenger, Raft.StateMachine {
        long requestCount;
        final String name;
        final RaftDirectory directory;
        final Raft raft;
        final List<WeakReference<byte[]>> appliedPayloads = new ArrayList<>();
        long leaderTerm;
        long appliedIndex;
        long busyUntilMillis;
        boolean diverging;
        RuntimeException failure;

        private final Machine machine;
        private final Map<Integer, Handler> handlers = new HashMap<>();
        private final Queue<Runnable> tasks = new ArrayDeque<>();
        private final Set<Long> appliedIds = new HashSet<>();
        private long checksum;

        Member(Machine machine) {
            this.machine = machine;
            name = machine.address.name();
            repairDisk();
            directory = new RaftDirectory(machine.disk, DATA_DIRECTORY, machine.runtimeRecord, _ -> "");
            raft = new MicroRaftMember(
                    new RaftSettings(machine.address, configuredVoters, Duration.ofMillis(-1), snapshotInterval),
                    new RaftPorts(this, this, directory, random, () -> nowMillis + getBusyMillis()),
                    this);
        }

        void repairDisk() {
            machine.disk.setFaultHook((operation, _) -> {
                if (operation.startsWith("sync")) {
                    busyUntilMillis = Math.max(nowMillis, busyUntilMillis) + machine.fsyncMillis;
                }
            });
        }

        @Override
        public void execute(Runnable task) {
            tasks.add(task);
            scheduleEvent(0, this::runNextTask);
        }

        @Override
        public void schedule(long delayMillis, Runnable task) {
            scheduleEvent(getBusyMillis() + delayMillis, () -> execute(task));
        }

        @Override
        public void registerHandler(int messageType, Handler handler) {
            handlers.put(messageType, handler);
        }

        @Override
        public void send(NodeAddress destination, int messageType, WireWriter payload) {
            transmit(
                    destination.name(),
                    payload,
                    messageType == MessageTypes.RAFT_MESSAGE,
                    receiver -> receiver.handleMessage(this, messageType, payload));
        }

        @Override
        public CompletableFuture<WireReader> request(
                NodeAddress destination, int messageType, WireWriter payload, Duration timeout) {
            requestCount++;
            CompletableFuture<WireReader> result = new CompletableFuture<>();
            scheduleEvent(timeout.toMillis(), () -> result.completeExceptionally(new IOException("timeout")));
            transmit(
                    destination.name(),
                    payload,
                    messageType == MessageTypes.RAFT_MESSAGE,
                    receiver -> receiver.handleMessage(this, messageType, payload)
                            .thenAccept(response -> receiver.transmit(
                                    name,
                                    response,
                                    messageType == MessageTypes.RAFT_MESSAGE,
                                    _ -> result.complete(response.toReader()))));
            return result;
        }

        @Override
        public void applyEntry(long index, byte[] payload) {
            if (diverging) {
                throw new IllegalStateException("diverged");
            }
            verify(index == appliedIndex + 1, name + " applied index=" + index + " after index=" + appliedIndex);
            if (payload.length > 0) {
                appliedIds.add(new WireReader(payload).readLong());
                appliedPayloads.add(new WeakReference<>(payload));
            }
            setState(index, checksum * 1_000_003 + Arrays.hashCode(payload));
        }

        @Override
        public byte[] takeSnapshot() {
            // Some snapshots have several chunks.
            int length = appliedIndex % 31 == 0 ? MicroRaftCodec.CHUNK_BYTES + 1 : Long.BYTES;
            return Arrays.copyOf(new WireWriter().writeLong(checksum).toByteArray(), length);
        }

        @Override
        public void restoreSnapshot(long index, byte[] snapshot) {
            setState(index, snapshot.length == 0 ? 0 : new WireReader(snapshot).readLong());
        }

        @Override
        public void changeLeaderTerm(long term) {
            leaderTerm = term;
            verify(
                    term == 0 || !isChecked() || leadersByTerm.putIfAbsent(term, name) == null,
                    name + " is the second leader of term=" + term);
        }

        @Override
        public void handleFailure(RuntimeException exception) {
            failure = exception;
        }

        @Override
        public String toString() {
            return "%s(state=%s leaderTerm=%d appliedIndex=%d voters=%s)"
                    .formatted(name, directory.getState(), leaderTerm, appliedIndex, raft.getVoters());
        }

        private void setState(long index, long newChecksum) {
            appliedIndex = index;
            checksum = newChecksum;
            verify(
                    !isChecked() || checksumsByIndex.computeIfAbsent(index, _ -> checksum) == checksum,
                    name + " has another state at index=" + index);
        }

        private boolean isChecked() {
            return machine.member == this && !uncheckedNames.contains(name);
        }

        private long getBusyMillis() {
            return Math.max(0, busyUntilMillis - nowMillis);
        }

        private void runNextTask() {
            if (machine.member == this && getBusyMillis() > 0) {
                scheduleEvent(getBusyMillis(), this::runNextTask);
            } else if (machine.member == this) {
                tasks.remove().run();
            }
        }

        private CompletableFuture<WireWriter> handleMessage(Member sender, int messageType, WireWriter payload) {
            return handlers.get(messageType).handleMessage(sender.machine.address, payload.toReader());
        }

        /** A link keeps the order of its messages, which reach only the process that ran when they were sent. */
        private void transmit(String receiverName, WireWriter payload, boolean afterFsync, Consumer<Member> delivery) {
            String link = name + receiverName;
            Member receiver = getMember(receiverName);
            if (machine.member != this
                    || receiver == null
                    || blockedLinks.contains(link)
                    || random.nextDouble() < lossProbability) {
                return;
            }
            sentBytes += payload.getLength();
            long timeMillis = deliveryTimesMillis.merge(
                    link,
                    nowMillis + (afterFsync ? getBusyMillis() : 0) + random.nextInt(1 + maxDelayMillis),
                    Math::max);
            scheduleEvent(timeMillis - nowMillis, () -> {
                if (getMember(receiverName) == receiver) {
                    delivery.accept(receiver);
                }
            });
        }
    }
}
