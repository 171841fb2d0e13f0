package io.seqstore.replication.copy;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The catch-up window of one host toward one node: the sum of the shares that this node has granted to the host's replays. They
 * take turns in it, because with hundreds of copies a single batch exceeds a share. See journal/941-shared-catch-up-window.md.
 */
public final class SharedWindow {
    private final SequencedSet<Member> waitingMembers = new LinkedHashSet<>();
    private long totalShareBytes;
    private long totalUsedBytes;

    /** {@code wakeUp} must lead to a call of {@link Member#tryTakeTurn} or {@link Member#leave}, but not inside it. */
    public Member addMember(Runnable wakeUp) {
        return new Member(wakeUp);
    }

    private boolean hasCapacity() {
        return totalUsedBytes < Math.max(1, totalShareBytes);
    }

    /** One replay. */
    public final class Member {
        private final Runnable wakeUp;
        private long shareBytes;
        private long usedBytes;

        private Member(Runnable wakeUp) {
            this.wakeUp = wakeUp;
        }

        /** @param newUsedBytes the bytes that are being read or are unacknowledged */
        public void setUsage(long newShareBytes, long newUsedBytes) {
            totalShareBytes += newShareBytes - shareBytes;
            totalUsedBytes += newUsedBytes - usedBytes;
            shareBytes = newShareBytes;
            usedBytes = newUsedBytes;
            if (hasCapacity() && !waitingMembers.isEmpty() && !isNext()) {
                waitingMembers.getFirst().wakeUp.run();
            }
        }

        /** Returns the size of the whole window if one chunk may be sent now. Otherwise it queues this member and returns 0. */
        public int tryTakeTurn(boolean urgent) {
            if (hasCapacity() && (urgent || waitingMembers.isEmpty() || isNext())) {
                waitingMembers.remove(this);
                return Math.clamp(totalShareBytes, 1, Integer.MAX_VALUE);
            }
            if (urgent && !isWaiting()) {
                waitingMembers.addFirst(this);
            } else {
                waitingMembers.add(this);
            }
            return 0;
        }

        public boolean isWaiting() {
            return waitingMembers.contains(this);
        }

        public void leave() {
            waitingMembers.remove(this);
            setUsage(0, 0);
        }

        private boolean isNext() {
            return waitingMembers.getFirst().equals(this);
        }
    }
}
