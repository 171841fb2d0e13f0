package io.seqstore.tests.injection;

import io.seqstore.common.FaultInjector;
import io.seqstore.tests.Polling;
import io.seqstore.transport.Lane;
import io.seqstore.transport.MessageRoute;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/** Applies the current fault at the server's named fault points. */
public final class NodeFaultInjector implements FaultInjector {
    /** If this system property is true, the node logs the first message of each type, lane and destination. */
    public static final String LOG_ROUTES_PROPERTY = "seqstore.test.logRoutes";

    /** If this system property is true, the node hashes no terms, omits no idle indices and evaluates ES|QL on all rows. */
    public static final String DISABLE_SHORTCUTS_PROPERTY = "seqstore.test.disableShortcuts";

    private final boolean disablesShortcuts = Boolean.getBoolean(DISABLE_SHORTCUTS_PROPERTY);
    private final boolean logsRoutes = Boolean.getBoolean(LOG_ROUTES_PROPERTY);
    private final Set<Object> loggedRoutes = ConcurrentHashMap.newKeySet();

    @Override
    public void onFaultPoint(String name) {
        while (ActiveFault.getCurrent().fault() instanceof Fault.StallAtStage(String stage) && stage.equals(name)) {
            Polling.sleepMillis(10);
        }
        if (ActiveFault.getCurrent().fault() instanceof Fault.PowerLossAtStage) {
            FaultyDisk.INSTANCE.cutPowerIfAtStage(name);
        } else if (ActiveFault.getCurrent().fault().equals(new Fault.LinkageErrorAtStage(name))) {
            throw new NoClassDefFoundError("injected at " + name);
        }
    }

    @Override
    public boolean shouldDrop(String name, Object subject) {
        if (logsRoutes && subject instanceof MessageRoute route && loggedRoutes.add(route)) {
            System.err.println("sent messageType=" + route.messageType() + " to "
                    + route.destination().name());
        }
        ActiveFault active = ActiveFault.getCurrent();
        int maxDropCount = switch (active.fault()) {
            case Fault.MessageLoss(double probability, int maxCount)
            when isDataMessage(subject) && ThreadLocalRandom.current().nextDouble() < probability -> maxCount;
            case Fault.BatchLoss(int count) when name.equals("replication.live_batch") -> count;
            default -> 0;
        };
        if (maxDropCount == 0) {
            return false;
        }
        int dropCount = active.matchCount().incrementAndGet();
        if (dropCount == 1) {
            active.logTrigger(subject);
        }
        return dropCount <= maxDropCount;
    }

    private static boolean isDataMessage(Object subject) {
        return subject instanceof MessageRoute route && route.lane() == Lane.DATA && route.messageType() != 0;
    }

    @Override
    public boolean allowsShortcuts() {
        return !disablesShortcuts;
    }

    @Override
    public long getClockOffsetMillis() {
        return ActiveFault.getCurrent().fault() instanceof Fault.ClockJump(long offsetMillis) ? offsetMillis : 0;
    }

    @Override
    public long getMaxUsableBytes() {
        return ActiveFault.getCurrent().fault() instanceof Fault.NearlyFullDisk ? 1 << 20 : Long.MAX_VALUE;
    }
}
