package io.seqstore.cli.cluster;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A range of free loopback ports for a temporary cluster, below the ephemeral range. One more port per block stays
 * bound as a lock, so concurrent processes get disjoint ranges even while a node is stopped.
 */
public final class PortReservation implements AutoCloseable {
    private static final int FIRST_PORT = 20_000;
    private static final int BLOCK_SIZE = 32;
    private static final int BLOCK_COUNT = 360;
    private static final int FIRST_LOCK_PORT = FIRST_PORT + BLOCK_SIZE * BLOCK_COUNT;
    private static final int MAX_ATTEMPT_COUNT = 200;

    private final int basePort;
    private final List<ServerSocket> locks = new ArrayList<>();

    private PortReservation(int basePort) {
        this.basePort = basePort;
    }

    public static PortReservation reserve(int portCount) throws IOException {
        int blockCount = Math.ceilDiv(portCount, BLOCK_SIZE);
        for (int attempt = 1; ; attempt++) {
            int firstBlock = ThreadLocalRandom.current().nextInt(BLOCK_COUNT - blockCount + 1);
            PortReservation reservation = new PortReservation(FIRST_PORT + firstBlock * BLOCK_SIZE);
            try {
                for (int block = firstBlock; block < firstBlock + blockCount; block++) {
                    reservation.locks.add(bindPort(FIRST_LOCK_PORT + block));
                }
                for (int offset = 0; offset < portCount; offset++) {
                    requireFreePort(reservation.basePort + offset);
                }
                return reservation;
            } catch (BindException exception) {
                reservation.close();
                if (attempt == MAX_ATTEMPT_COUNT) {
                    throw new IOException("no free range of portCount=" + portCount + " loopback ports", exception);
                }
            }
        }
    }

    static void requireFreePort(int port) throws IOException {
        try {
            bindPort(port).close();
        } catch (BindException exception) {
            throw new BindException("cannot listen on " + LocalNode.HOST + ":" + port + " (" + exception.getMessage()
                    + "): free the port or choose another --base-port");
        }
    }

    private static ServerSocket bindPort(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.getByName(LocalNode.HOST));
    }

    public int getBasePort() {
        return basePort;
    }

    @Override
    public void close() throws IOException {
        for (ServerSocket lock : locks) {
            lock.close();
        }
    }
}
