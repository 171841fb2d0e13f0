package io.seqstore.simulator.cluster;

import io.seqstore.common.wire.WireWriter;
import io.seqstore.replication.message.ShardMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Delays, reorders, loses and duplicates messages, blocks one-way links, and lets scripted tests hold chosen messages. */
public final class SimulatedNetwork {
    private final Scheduler scheduler;
    private final List<Link> blockedLinks = new ArrayList<>();
    private final List<Runnable> heldDeliveries = new ArrayList<>();
    private Conditions conditions = Conditions.RELIABLE;
    private Predicate<Envelope> holdFilter = _ -> false;
    private @Nullable Link heldLink;
    private long shardMessageCount;

    /** A message takes 1 ms plus up to {@code jitterMillis}; with {@code longDelayProbability} it takes up to 3 s more. */
    public record Conditions(
            int jitterMillis, double lossProbability, double duplicateProbability, double longDelayProbability) {
        public static final Conditions RELIABLE = new Conditions(0, 0, 0, 0);
    }

    /** A replication message in transit. */
    public record Envelope(String sender, String receiver, ShardMessage message) {}

    private record Link(String sender, String receiver) {}

    SimulatedNetwork(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    public void setConditions(Conditions newConditions) {
        conditions = newConditions;
    }

    /** Blocks one direction, until the returned action runs. */
    public Runnable blockLink(String sender, String receiver) {
        Link link = new Link(sender, receiver);
        blockedLinks.add(link);
        return () -> blockedLinks.remove(link);
    }

    public void unblockAllLinks() {
        blockedLinks.clear();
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
        return !blockedLinks.isEmpty() && blockedLinks.contains(new Link(sender, receiver));
    }

    /** Sends a message through its production codec. */
    void sendShardMessage(Envelope envelope, Consumer<ShardMessage> receiver) {
        shardMessageCount++;
        WireWriter writer = new WireWriter(32);
        envelope.message().writeTo(writer);
        Runnable delivery = () -> {
            scheduler.traceEvent(envelope.sender(), "->", envelope.receiver(), envelope.message());
            receiver.accept(ShardMessage.readFrom(writer.toReader()));
        };
        if (holdFilter.test(envelope)) {
            heldDeliveries.add(delivery);
        } else {
            sendMessage(envelope.sender(), envelope.receiver(), delivery);
        }
    }

    void sendMessage(String sender, String receiver, Runnable delivery) {
        sendAtMostOnce(sender, receiver, delivery);
        if (scheduler.drawBoolean(conditions.duplicateProbability())) {
            scheduler.scheduleEvent(scheduler.drawMillis(3_000), () -> sendAtMostOnce(sender, receiver, delivery));
        }
    }

    void sendAtMostOnce(String sender, String receiver, Runnable delivery) {
        if (heldLink != null && heldLink.equals(new Link(sender, receiver))) {
            heldLink = null;
            heldDeliveries.add(delivery);
        } else if (!isBlocked(sender, receiver) && !scheduler.drawBoolean(conditions.lossProbability())) {
            long extraMillis =
                    scheduler.drawBoolean(conditions.longDelayProbability()) ? scheduler.drawMillis(3_000) : 0;
            scheduler.scheduleEvent(
                    1 + scheduler.getRandom().nextInt(conditions.jitterMillis() + 1) + extraMillis, delivery);
        }
    }
}
