package io.seqstore.tests.injection;

import io.seqstore.common.FaultInjector;
import io.seqstore.transport.Lane;
import io.seqstore.transport.MessageRoute;
import java.util.concurrent.ThreadLocalRandom;

/** Applies the current fault at the server's named fault points. */
public final class NodeFaultInjector implements FaultInjector {
    @Override
    public void onFaultPoint(String name) {
        if (ActiveFault.getCurrent().fault() instanceof Fault.PowerLossAtStage) {
            FaultyDisk.INSTANCE.cutPowerIfAtStage(name);
        }
    }

    @Override
    public boolean shouldDrop(String name, Object subject) {
        ActiveFault active = ActiveFault.getCurrent();
        if (active.fault() instanceof Fault.MessageLoss(double probability, int maxCount)
                && subject instanceof MessageRoute route
                && route.lane() == Lane.DATA
                && route.messageType() != 0
                && ThreadLocalRandom.current().nextDouble() < probability) {
            int dropCount = active.matchCount().incrementAndGet();
            if (dropCount == 1) {
                active.logTrigger(route);
            }
            return dropCount <= maxCount;
        }
        return false;
    }

    @Override
    public long getClockOffsetMillis() {
        return ActiveFault.getCurrent().fault() instanceof Fault.ClockJump(long offsetMillis) ? offsetMillis : 0;
    }
}
