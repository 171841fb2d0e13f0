package io.seqstore.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.common.NodeAddress;
import io.seqstore.controller.raft.SimulatedGroup.Machine;
import io.seqstore.controller.raft.SimulatedGroup.Member;
import io.seqstore.storage.io.MemoryDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs random faults under load. {@code -Draft.firstSeed} and {@code -Draft.seedCount} choose other runs. */
class RandomizedRaftTest {
    private static final Logger LOG = LoggerFactory.getLogger(RandomizedRaftTest.class);
    private static final List<String> NAMES = List.of("a", "b", "c", "d", "e");
    private static final int FAULT_COUNT = 80;

    /** MicroRaft retains a tenth of the interval behind a snapshot, so the smaller one retains a single entry. */
    @ParameterizedTest
    @CsvSource({"16, 150, false", "256, 50, false", "16, 40, true"})
    void keepsEveryCommittedEntryAndRecovers(int snapshotInterval, long defaultSeedCount, boolean skippingTerms) {
        long firstSeed = Long.getLong("raft.firstSeed", 0);
        List<String> failures = new ArrayList<>();
        LongStream.range(firstSeed, firstSeed + Long.getLong("raft.seedCount", defaultSeedCount))
                .forEach(seed -> {
                    try {
                        Run run = new Run(seed, snapshotInterval);
                        run.skippingTerms = skippingTerms;
                        run.runFaults();
                    } catch (AssertionError | RuntimeException e) {
                        failures.add("seed=" + seed + ": " + e + "\n");
                    }
                });
        assertThat(failures).isEmpty();
    }

    /** In this run, a leader with pending entries takes two close snapshots while a new voter is behind. */
    @Test
    void leaderWhoseLogHeadMovesBackAppliesWhatItCommits() {
        assertThat(new Run(5459, RaftSettings.DEFAULT_SNAPSHOT_INTERVAL).runFaults())
                .isNotEmpty();
    }

    @Test
    void seedDeterminesTheRun() {
        assertThat(new Run(7, 16).runFaults())
                .isEqualTo(new Run(7, 16).runFaults())
                .isNotEqualTo(new Run(11, 16).runFaults());
    }

    private static final class Run {
        private final SimulatedGroup group;
        private final SplittableRandom random;
        private final Map<String, MemoryDisk> images = new HashMap<>();
        /** The members that have lost data, or never had any, and have not caught up. */
        private final Set<String> damagedNames = new TreeSet<>();

        private List<NodeAddress> targetVoters;
        private boolean changingVoters;
        /** Whether leaders start new epochs of terms, as a recovery does. */
        private boolean skippingTerms;

        private CompletableFuture<?> voterChange = CompletableFuture.completedFuture(null);

        Run(long seed, int snapshotInterval) {
            int voterCount = List.of(3, 5, 3, 1).get((int) (seed % 4));
            group = new SimulatedGroup(seed, NAMES.subList(0, voterCount).toArray(String[]::new));
            group.snapshotInterval = snapshotInterval;
            random = group.random;
            targetVoters = group.configuredVoters;
            damagedNames.addAll(NAMES.subList(voterCount, NAMES.size()));
        }

        List<Long> runFaults() {
            NAMES.forEach(group::getMachine);
            sendRequests();
            for (int round = 0; round < FAULT_COUNT; round++) {
                damagedNames.removeIf(name -> group.isCurrent(name) && isVoter(name));
                Member leader = group.findLeader();
                if (skippingTerms && leader != null && random.nextInt(4) == 0) {
                    leader.raft.skipTerms();
                }
                injectFault(
                        leader != null && random.nextInt(3) == 0
                                ? leader.name
                                : NAMES.get(random.nextInt(NAMES.size())));
                group.runFor(random.nextInt(1 << random.nextInt(12)));
            }
            // A graceful stop may still be running.
            repairFaults();
            group.runFor(10_000);
            repairFaults();
            group.waitUntil(() -> !changingVoters);
            group.commitEntry(8);
            long committedIndex = group.getCommittedIndex();
            group.waitUntil(() -> targetVoters.stream()
                    .map(NodeAddress::name)
                    .allMatch(name -> group.isCurrent(name) && group.getMember(name).appliedIndex >= committedIndex));
            return group.getTrace();
        }

        /** Also uses deposed leaders. */
        private void sendRequests() {
            for (Machine machine : group.machines.values()) {
                Member member = machine.member;
                if (member == null || member.leaderTerm == 0) {
                    continue;
                }
                group.appendEntry(member, random.nextInt(100) == 0 ? 100_000 : 8);
                group.confirmLeadership(member);
                List<NodeAddress> voters = targetVoters;
                if (changingVoters && voterChange.isDone()) {
                    // The timeout covers a process that is killed during the call.
                    CompletableFuture<?> change = member.raft.setVoters(voters).thenRun(() -> {
                        changingVoters &= !voters.equals(targetVoters);
                        group.configuredVoters = voters;
                    });
                    voterChange = change;
                    group.scheduleEvent(60_000, () -> change.cancel(false));
                }
            }
            group.scheduleEvent(random.nextInt(80), this::sendRequests);
        }

        private void injectFault(String name) {
            Machine machine = group.getMachine(name);
            int kind = random.nextInt(18);
            LOG.debug(
                    "timeMillis={} kind={} name={} targetVoters={} members={}",
                    group.nowMillis,
                    kind,
                    name,
                    targetVoters,
                    group);
            switch (kind) {
                case 0 -> group.killMember(name, random.nextBoolean());
                case 1 -> group.losePower(name);
                case 2 -> failDuringWrite(machine, () -> group.losePower(name));
                case 3 -> failDuringWrite(machine, () -> group.killMember(name, true));
                case 4 -> failDuringWrite(machine, () -> {});
                case 5 -> NAMES.forEach(group::losePower);
                case 6 ->
                    group.isolateMembers(NAMES.stream()
                            .filter(other -> other.equals(name) || random.nextInt(4) == 0)
                            .toList());
                case 7 -> group.blockedLinks.add(name + NAMES.get(random.nextInt(NAMES.size())));
                case 8 -> {
                    group.maxDelayMillis = 1 << random.nextInt(9);
                    group.lossProbability = random.nextInt(3) * 0.1;
                    machine.fsyncMillis = random.nextInt(1 << random.nextInt(10));
                }
                case 9 -> {
                    if (machine.member != null) {
                        machine.member.busyUntilMillis =
                                Math.max(machine.member.busyUntilMillis, group.nowMillis + random.nextInt(5_000));
                    }
                }
                case 10 -> images.put(name, machine.disk.copyAfterPowerLoss(random));
                case 11, 12 -> damageDisk(name, machine);
                case 13 -> changeVoters(machine);
                case 14 -> {
                    Member member = machine.member;
                    if (member != null) {
                        member.raft.stop().thenRun(() -> {
                            if (machine.member == member) {
                                group.killMember(name, true);
                            }
                        });
                    }
                }
                case 15 -> NAMES.stream().filter(this::isVoter).forEach(group::startMember);
                default -> repairFaults();
            }
        }

        /** Fails one of the next disk operations and all later ones, until the member is restarted or repaired. */
        private void failDuringWrite(Machine machine, Runnable fault) {
            AtomicInteger remainingCount = new AtomicInteger(random.nextInt(1, 12));
            machine.disk.setFaultHook((_, _) -> {
                if (remainingCount.decrementAndGet() == 0) {
                    fault.run();
                }
                if (remainingCount.get() <= 0) {
                    throw new IOException("injected failure");
                }
            });
        }

        /** Only a minority may lose data. A sole voter survives a corrupt byte. */
        private void damageDisk(String name, Machine machine) {
            long damagedCount = damagedNames.stream()
                    .filter(other -> isVoter(other) && !other.equals(name))
                    .count();
            boolean sole = targetVoters.size() == 1;
            if (changingVoters
                    || !isVoter(name)
                    || (sole ? damagedNames.contains(name) : damagedCount + 1 > (targetVoters.size() - 1) / 2)) {
                return;
            }
            damagedNames.add(name);
            if (random.nextBoolean()) {
                group.losePower(name);
            }
            group.killMember(name, random.nextBoolean());
            switch (sole ? 0 : random.nextInt(3)) {
                case 0 -> corruptByte(machine.disk);
                case 1 -> machine.disk = new MemoryDisk();
                default ->
                    machine.disk = images.getOrDefault(name, new MemoryDisk()).copyAfterPowerLoss(random);
            }
            if (random.nextBoolean()) {
                group.startMember(name);
            }
        }

        private void corruptByte(MemoryDisk disk) {
            List<Path> paths = disk.listFiles();
            try {
                if (!paths.isEmpty()) {
                    Path path = paths.get(random.nextInt(paths.size()));
                    disk.corruptByte(
                            path, random.nextLong(disk.openForRead(path).getSize()));
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private void changeVoters(Machine machine) {
            if (changingVoters || damagedNames.stream().anyMatch(this::isVoter)) {
                return;
            }
            List<NodeAddress> voters = new ArrayList<>(targetVoters);
            if (!voters.remove(machine.address)) {
                voters.add(machine.address);
                damagedNames.add(machine.address.name());
                group.startMember(machine.address.name());
            }
            if (!voters.isEmpty()) {
                targetVoters = voters;
                changingVoters = true;
            }
        }

        private void repairFaults() {
            group.blockedLinks.clear();
            group.lossProbability = 0;
            group.maxDelayMillis = 2;
            for (String name : NAMES) {
                Machine machine = group.getMachine(name);
                machine.fsyncMillis = random.nextInt(3);
                if (machine.member != null) {
                    machine.member.repairDisk();
                }
                if (isVoter(name) || group.configuredVoters.contains(machine.address)) {
                    group.startMember(name);
                }
            }
        }

        private boolean isVoter(String name) {
            return targetVoters.contains(group.getMachine(name).address);
        }
    }
}
