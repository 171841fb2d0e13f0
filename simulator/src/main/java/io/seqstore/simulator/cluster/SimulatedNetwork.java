package io.seqstore.simulator.cluster;

import io.seqstore.common.wire.WireWriter;
import io.seqstore.replication.message.ShardMessage;
import io.seqstore.replication.message.ToPrimary;
import io.seqstore.replication.message.ToReplica;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Delays, reorders, loses and duplicates messages, blocks one-way links, and lets scripted tests hold chosen messages. */
public final class SimulatedNetwork {
    private static final int MAX_DELAY_MILLIS = 3_000;
    /** A connection on which the peer answers nothing is replaced after this long. */
    private static final long SILENT_CONNECTION_MILLIS = 9_000;

    private static final int RECENT_MESSAGE_COUNT = 12;

    private final Scheduler scheduler;
    private final List<Link> blockedLinks = new ArrayList<>();
    private final Set<Link> blockedConnections = new HashSet<>();

    /** The links that drop large packets, each with the time until which a lost one blocks its data connection. */
    private final Map<Link, Long> lossEndMillisByLink = new HashMap<>();

    private final List<Runnable> heldDeliveries = new ArrayList<>();
    private final Map<Link, Long> stallEndMillisByLink = new HashMap<>();
    private final Map<Link, Long> delayMillisByLink = new HashMap<>();
    private final Map<Link, ArrayDeque<Runnable>> recentMessagesByLink = new HashMap<>();
    private final Map<String, Boolean> slownessByKind = new HashMap<>();
    private final Map<String, SimulatedPorts> portsByName = new TreeMap<>();
    private final Map<String, String> addressOwnersByName = new HashMap<>();
    private Conditions conditions = Conditions.RELIABLE;
    private Predicate<Envelope> holdFilter = _ -> false;
    private @Nullable Link heldLink;
    private long shardMessageCount;
    private boolean delayingLazyMessages;

    /**
     * A message takes 1 ms plus up to {@code jitterMillis}.
     *
     * @param longDelayProbability that a message takes up to 3 s more
     * @param slowKindProbability that most messages of one kind take that long
     * @param replayProbability that the start of a term or session on a link delivers recent messages of the link again
     */
    public record Conditions(
            int jitterMillis,
            double lossProbability,
            double duplicateProbability,
            double longDelayProbability,
            double slowKindProbability,
            double replayProbability) {
        public static final Conditions RELIABLE = new Conditions(0, 0, 0, 0, 0, 0);
    }

    /** A replication message in transit. */
    public record Envelope(String sender, String receiver, ShardMessage message) {
        /** Simulated documents are short, so every batch counts as larger than a packet. */
        boolean isLarge() {
            return message.payload() instanceof ToReplica.Replicate;
        }

        String getKind() {
            return message.payload() instanceof ToReplica.Replicate replicate
                    ? replicate.delivery().name()
                    : message.payload().getClass().getSimpleName();
        }
    }

    private record Link(String sender, String receiver) {
        /** Returns the link with {@link SimulatedController#ADDRESS} for each controller's name. */
        Link groupControllers() {
            return new Link(groupName(sender), groupName(receiver));
        }

        private static String groupName(String name) {
            return name.startsWith(SimulatedController.ADDRESS) ? SimulatedController.ADDRESS : name;
        }
    }

    SimulatedNetwork(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    public void setConditions(Conditions newConditions) {
        conditions = newConditions;
        slownessByKind.clear();
    }

    /** Sets whether a lazy message waits for the next other message on its link, or leaves at once as on a busy link. */
    public void setDelayingLazyMessages(boolean delaying) {
        delayingLazyMessages = delaying;
    }

    boolean isDelayingLazyMessages() {
        return delayingLazyMessages;
    }

    /** Blocks one direction, until the returned action runs. */
    public Runnable blockLink(String sender, String receiver) {
        Link link = new Link(sender, receiver);
        blockedLinks.add(link);
        return () -> blockedLinks.remove(link);
    }

    /** Blocks the messages and requests of {@code sender}, as a stateful firewall does. Its responses pass. */
    public void blockConnections(String sender, String receiver) {
        blockedConnections.add(new Link(sender, receiver));
    }

    /** Drops the batches and padded pings of one direction, as a wrong MTU does. Replication waits behind a lost batch. */
    public void dropLargePackets(String sender, String receiver) {
        lossEndMillisByLink.put(new Link(sender, receiver), 0L);
    }

    boolean dropsLargePackets(String sender, String receiver) {
        return !lossEndMillisByLink.isEmpty() && lossEndMillisByLink.containsKey(new Link(sender, receiver));
    }

    /** Returns whether the data connection of {@code sender} draws no answer to what is sent now. */
    boolean isConnectionSilent(String sender, String receiver, boolean large) {
        return isBlocked(sender, receiver)
                || isDirectionBlocked(/* sender= */ receiver, /* receiver= */ sender)
                || isBehindLostPacket(sender, receiver, large);
    }

    private boolean isBehindLostPacket(String sender, String receiver, boolean large) {
        if (!dropsLargePackets(sender, receiver)) {
            return false;
        }
        long nowMillis = scheduler.getNowMillis();
        return nowMillis
                < lossEndMillisByLink.merge(
                        new Link(sender, receiver),
                        nowMillis + SILENT_CONNECTION_MILLIS,
                        (endMillis, newEndMillis) -> large && nowMillis >= endMillis ? newEndMillis : endMillis);
    }

    public void unblockAllLinks() {
        blockedConnections.clear();
        lossEndMillisByLink.clear();
        blockedLinks.clear();
        stallEndMillisByLink.clear();
    }

    /** Delays what is sent in one direction during the next {@code durationMillis} until that time ends. */
    public void stallLink(String sender, String receiver, long durationMillis) {
        stallEndMillisByLink.put(new Link(sender, receiver), scheduler.getNowMillis() + durationMillis);
    }

    /** Adds {@code delayMillis} to each later message in one direction. */
    public void delayLink(String sender, String receiver, long delayMillis) {
        delayMillisByLink.put(new Link(sender, receiver), delayMillis);
    }

    /** Holds back the replication messages that match {@code filter}, which replaces the previous filter. */
    public void holdMessages(Predicate<Envelope> filter) {
        holdFilter = filter;
    }

    /** Holds back the next message of any kind on one link. */
    public void holdNextMessage(String sender, String receiver) {
        heldLink = new Link(sender, receiver);
    }

    /** Stops holding messages. Those already held are lost unless {@link #deliverHeldMessages} follows. */
    public void stopHolding() {
        holdFilter = _ -> false;
    }

    public void discardHeldMessages() {
        heldDeliveries.clear();
    }

    /** Delivers the held messages in random order within 20 ms, and returns their count. */
    public int deliverHeldMessages() {
        int messageCount = heldDeliveries.size();
        heldDeliveries.forEach(
                delivery -> scheduler.scheduleEvent(scheduler.getRandom().nextInt(20), delivery));
        heldDeliveries.clear();
        return messageCount;
    }

    public long getShardMessageCount() {
        return shardMessageCount;
    }

    boolean isBlocked(String sender, String receiver) {
        return isDirectionBlocked(sender, receiver)
                || (!blockedConnections.isEmpty() && blockedConnections.contains(new Link(sender, receiver)));
    }

    private boolean isDirectionBlocked(String sender, String receiver) {
        Link link = new Link(sender, receiver);
        return !blockedLinks.isEmpty()
                && (blockedLinks.contains(link) || blockedLinks.contains(link.groupControllers()));
    }

    /** Replaces the ports of the previous process with that name. */
    void attachPorts(String name, SimulatedPorts ports) {
        portsByName.put(name, ports);
        addressOwnersByName.remove(name);
    }

    /** Until {@code stoppedName} starts again, connections to its address reach the process of {@code newOwnerName}. */
    public void reassignAddress(String stoppedName, String newOwnerName) {
        scheduler.traceEvent(newOwnerName, "takes the address of", stoppedName);
        addressOwnersByName.put(stoppedName, newOwnerName);
    }

    /** Returns the process at the address of {@code name}. */
    @Nullable
    SimulatedPorts findPorts(String name) {
        return portsByName.get(addressOwnersByName.getOrDefault(name, name));
    }

    Collection<SimulatedPorts> getPorts() {
        return portsByName.values();
    }

    /** Sends a message through its production codec, and through {@code relay} unless that is null. */
    void sendShardMessage(Envelope envelope, @Nullable SimulatedNode relay, Consumer<ShardMessage> receiver) {
        shardMessageCount++;
        WireWriter writer = new WireWriter(32);
        envelope.message().writeTo(writer);
        Runnable delivery = () -> {
            scheduler.traceEvent(envelope.sender(), "->", envelope.receiver(), envelope.message());
            receiver.accept(ShardMessage.readFrom(writer.toReader()));
        };
        if (holdFilter.test(envelope)) {
            heldDeliveries.add(delivery);
        } else if (slownessByKind.computeIfAbsent(
                envelope.getKind(), _ -> scheduler.drawBoolean(conditions.slowKindProbability()))) {
            scheduler.scheduleEvent(
                    scheduler.drawMillis(MAX_DELAY_MILLIS), () -> routeMessage(envelope, relay, delivery));
        } else {
            routeMessage(envelope, relay, delivery);
        }
        if (conditions.replayProbability() > 0) {
            replayOnSessionChange(envelope, delivery);
        }
    }

    private void routeMessage(Envelope envelope, @Nullable SimulatedNode relay, Runnable delivery) {
        if (relay == null) {
            sendOnDataConnection(envelope.sender(), envelope.receiver(), envelope.isLarge(), delivery);
            return;
        }
        sendOnDataConnection(envelope.sender(), relay.getName(), envelope.isLarge(), () -> {
            NodeProcess process = relay.findProcess();
            if (process != null) {
                process.runOnOtherThread(
                        () -> sendOnDataConnection(relay.getName(), envelope.receiver(), envelope.isLarge(), delivery));
            }
        });
    }

    private void sendOnDataConnection(String sender, String receiver, boolean large, Runnable delivery) {
        if (!isBehindLostPacket(sender, receiver, large)) {
            sendMessage(sender, receiver, delivery);
        }
    }

    private void replayOnSessionChange(Envelope envelope, Runnable delivery) {
        ArrayDeque<Runnable> recent = recentMessagesByLink.computeIfAbsent(
                new Link(envelope.sender(), envelope.receiver()), _ -> new ArrayDeque<>());
        boolean opensSession = envelope.message().payload() instanceof ToReplica.Reconcile
                || envelope.message().payload() instanceof ToPrimary.Report;
        if (opensSession && scheduler.drawBoolean(conditions.replayProbability())) {
            for (Runnable earlier : recent) {
                if (scheduler.drawBoolean(0.4)) {
                    scheduler.scheduleEvent(scheduler.drawMillis(100), earlier);
                }
            }
        }
        recent.add(delivery);
        if (recent.size() > RECENT_MESSAGE_COUNT) {
            recent.remove();
        }
    }

    void sendMessage(String sender, String receiver, Runnable delivery) {
        sendAtMostOnce(sender, receiver, delivery);
        sendDuplicateSometimes(sender, receiver, delivery);
    }

    void sendDuplicateSometimes(String sender, String receiver, Runnable delivery) {
        if (scheduler.drawBoolean(conditions.duplicateProbability())) {
            scheduler.scheduleEvent(
                    scheduler.drawMillis(MAX_DELAY_MILLIS), () -> sendAtMostOnce(sender, receiver, delivery));
        }
    }

    /** Returns false if the message is lost. */
    boolean sendAtMostOnce(String sender, String receiver, Runnable delivery) {
        return transmitMessage(sender, receiver, isBlocked(sender, receiver), delivery);
    }

    /** Answers a request on the connection that {@code receiver} has opened. */
    void sendResponse(String sender, String receiver, Runnable delivery) {
        transmitMessage(sender, receiver, isDirectionBlocked(sender, receiver), delivery);
    }

    private boolean transmitMessage(String sender, String receiver, boolean blocked, Runnable delivery) {
        if (heldLink != null && heldLink.equals(new Link(sender, receiver))) {
            heldLink = null;
            heldDeliveries.add(delivery);
        } else if (blocked || scheduler.drawBoolean(conditions.lossProbability())) {
            return false;
        } else {
            long extraMillis = scheduler.drawBoolean(conditions.longDelayProbability())
                    ? scheduler.drawMillis(MAX_DELAY_MILLIS)
                    : 0;
            if (!delayMillisByLink.isEmpty()) {
                extraMillis += delayMillisByLink.getOrDefault(new Link(sender, receiver), 0L);
            }
            if (!stallEndMillisByLink.isEmpty()) {
                extraMillis = Math.max(
                        extraMillis,
                        stallEndMillisByLink.getOrDefault(new Link(sender, receiver).groupControllers(), 0L)
                                - scheduler.getNowMillis());
            }
            scheduler.scheduleEvent(
                    1 + scheduler.getRandom().nextInt(conditions.jitterMillis() + 1) + extraMillis, delivery);
        }
        return true;
    }
}
