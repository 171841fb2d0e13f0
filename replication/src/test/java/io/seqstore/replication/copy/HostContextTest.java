package io.seqstore.replication.copy;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.replication.port.CatchUpShares;
import io.seqstore.replication.port.Clock;
import io.seqstore.replication.port.HostConfig;
import io.seqstore.replication.port.HostPorts;
import io.seqstore.replication.port.ReplicationLimits;
import org.junit.jupiter.api.Test;

class HostContextTest {
    private static final int HOST_COUNT = 16;

    private static final class FixedClock implements Clock {
        @Override
        public long getMonotonicMillis() {
            return 0;
        }

        @Override
        public long getWallClockMillis() {
            return 0;
        }
    }

    private final CatchUpShares shares = new CatchUpShares(HOST_COUNT);

    @Test
    void catchUpWindowFollowsTheDemandOfAllHosts() {
        HostContext first = createContext();
        HostContext second = createContext();

        first.setCatchUpDemand(1, 1);
        assertThat(first.getCatchUpWindowBytes(1)).isEqualTo(16 << 20);
        second.setCatchUpDemand(1, 1);
        assertThat(first.getCatchUpWindowBytes(1)).isEqualTo(8 << 20);
        second.setCatchUpDemand(0, 0);
        assertThat(first.getCatchUpWindowBytes(1)).isEqualTo(16 << 20);
    }

    private HostContext createContext() {
        return new HostContext(
                new HostConfig("node", 1, _ -> true, ReplicationLimits.ofDefaults(1 << 30, HOST_COUNT)),
                new HostPorts(null, null, null, null, new FixedClock(), null, null, shares.createShare()));
    }
}
