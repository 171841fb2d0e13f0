package io.seqstore.replication.health;

import io.seqstore.replication.copy.Timeouts;
import java.util.ArrayDeque;
import java.util.Queue;

/** The recent pings of one peer. At most one is in flight. */
final class LinkHistory {
    private static final long IMPAIRMENT_MILLIS = 3_000;

    /** A pause of either process delays only one ping. */
    private static final int MIN_SLOW_PING_COUNT = 3;

    private static final int MAX_SAMPLE_COUNT = 16;

    /** With fewer samples, jitter can make one of two equal links appear fast. */
    private static final int MIN_SAMPLE_COUNT = 8;

    private final Queue<Long> roundTripsMillis = new ArrayDeque<>();
    private long lastResultMillis;
    private long lastAnswerMillis;

    /** The time that slow pings have taken since the link last proved fast, each counted from the previous result. */
    private long slowMillis;

    private int slowPingCount;
    private boolean wasLastPingSlow;
    private boolean pingInFlight;

    LinkHistory(long startMillis) {
        lastResultMillis = startMillis;
        lastAnswerMillis = startMillis;
    }

    /** The time without pings counts as neither slow nor silent. */
    void resumePings(long nowMillis) {
        lastResultMillis = nowMillis;
        lastAnswerMillis = nowMillis;
        pingInFlight = false;
    }

    /** Returns false if a ping is in flight. Otherwise the caller sends one. */
    boolean tryStartPing() {
        boolean idle = !pingInFlight;
        pingInFlight = true;
        return idle;
    }

    /** Returns how long the peer was silent before this answer, or 0 if the ping failed. */
    long recordPing(long roundTripMillis, long nowMillis) {
        boolean answered = roundTripMillis < HealthPolicy.PING_TIMEOUT_MILLIS;
        long delayMillis = lastAnswerMillis == lastResultMillis ? roundTripMillis : nowMillis - lastAnswerMillis;
        pingInFlight = false;
        roundTripsMillis.add(roundTripMillis);
        if (roundTripsMillis.size() > MAX_SAMPLE_COUNT) {
            roundTripsMillis.remove();
        }
        boolean isSlow = roundTripMillis > Timeouts.LAG_MILLIS;
        if (isSlow) {
            slowPingCount++;
            slowMillis += nowMillis - lastResultMillis;
        } else if (!wasLastPingSlow) {
            // A link with jitter, or one that delivers in bursts, is slow although single answers are fast.
            slowPingCount = 0;
            slowMillis = 0;
        }
        wasLastPingSlow = isSlow;
        lastResultMillis = nowMillis;
        lastAnswerMillis = answered ? nowMillis : lastAnswerMillis;
        return answered ? delayMillis : 0;
    }

    long getSilenceMillis(long nowMillis) {
        return nowMillis - lastAnswerMillis;
    }

    long getSlowMillis() {
        return slowMillis;
    }

    /** Returns whether the mean round trip is known well enough to be compared. */
    boolean isMeasured() {
        return isImpaired() || roundTripsMillis.size() >= MIN_SAMPLE_COUNT;
    }

    long getMeanRoundTripMillis() {
        return roundTripsMillis.stream().mapToLong(Long::longValue).sum() / roundTripsMillis.size();
    }

    boolean hasProvenFast() {
        return !roundTripsMillis.isEmpty() && slowPingCount == 0;
    }

    boolean isRepeatedlySlow() {
        return slowPingCount > 1;
    }

    boolean isImpaired() {
        return slowPingCount >= MIN_SLOW_PING_COUNT
                && slowMillis >= IMPAIRMENT_MILLIS
                && getMeanRoundTripMillis() > Timeouts.LAG_MILLIS;
    }
}
