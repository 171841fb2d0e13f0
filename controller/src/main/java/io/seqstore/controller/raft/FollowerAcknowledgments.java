package io.seqstore.controller.raft;

import static io.seqstore.controller.raft.MicroRaftCodec.MODEL;

import io.microraft.RaftEndpoint;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What the followers have acknowledged in one term of this leader. Not thread-safe. */
final class FollowerAcknowledgments {
    private final Map<RaftEndpoint, Long> indexes = new HashMap<>();
    private final Map<RaftEndpoint, Long> firstRefusedIndexes = new HashMap<>();
    private final Map<RaftEndpoint, AppendEntriesSuccessResponse> withheldResponses = new LinkedHashMap<>();

    /**
     * Returns the responses that MicroRaft may see now. It commits on half of an even number of voters, which need not
     * intersect a majority after one is added or removed. So it sees no index before a majority has it.
     */
    List<AppendEntriesSuccessResponse> releaseResponses(
            AppendEntriesSuccessResponse response, Collection<RaftEndpoint> voters) {
        indexes.merge(response.getSender(), response.getLastLogIndex(), Math::max);
        withheldResponses.put(response.getSender(), response);
        List<AppendEntriesSuccessResponse> released = new ArrayList<>();
        withheldResponses.values().removeIf(withheld -> {
            long followerCount = voters.stream()
                    .filter(voter -> indexes.getOrDefault(voter, -1L) >= withheld.getLastLogIndex())
                    .count();
            return (voters.size() % 2 == 1 || followerCount >= voters.size() / 2) && released.add(withheld);
        });
        if (withheldResponses.containsKey(response.getSender())) {
            // MicroRaft would take the sender for silent and resign, which restarts the catch-up of the other
            // followers.
            released.add(MODEL.createAppendEntriesSuccessResponseBuilder()
                    .setGroupId(response.getGroupId())
                    .setSender(response.getSender())
                    .setTerm(response.getTerm())
                    .setFlowControlSequenceNumber(response.getFlowControlSequenceNumber())
                    .build());
        }
        return released;
    }

    /** Returns whether the sender lacks an entry that it has acknowledged, which MicroRaft never sends again in a term. */
    boolean showsLostEntry(AppendEntriesFailureResponse response) {
        return response.getExpectedNextIndex() > 0
                && response.getExpectedNextIndex() - 1 <= indexes.getOrDefault(response.getSender(), -1L);
    }

    /**
     * MicroRaft steps back by one entry per refusal and round trip. Returns refusals that double its distance from the first
     * one. Only the last ends the request's backoff, so that one request follows.
     *
     * <p>No step passes {@code snapshotIndex} before the follower has refused that entry, because a follower does not answer the offer of
     * a snapshot that is older than its commit index.
     */
    List<AppendEntriesFailureResponse> multiplyRefusal(AppendEntriesFailureResponse response, long snapshotIndex) {
        long refusedIndex = response.getExpectedNextIndex();
        long distance = firstRefusedIndexes.merge(response.getSender(), refusedIndex, Math::max) - refusedIndex;
        long minPreviousIndex = Math.max(
                indexes.getOrDefault(response.getSender(), 0L), refusedIndex > snapshotIndex + 1 ? snapshotIndex : 0);
        long lastIndex = Math.min(refusedIndex, Math.max(refusedIndex - distance, minPreviousIndex + 2));
        List<AppendEntriesFailureResponse> refusals = new ArrayList<>();
        for (long index = refusedIndex; index >= lastIndex; index--) {
            refusals.add(MODEL.createAppendEntriesFailureResponseBuilder()
                    .setGroupId(response.getGroupId())
                    .setSender(response.getSender())
                    .setTerm(response.getTerm())
                    .setExpectedNextIndex(index)
                    .setFlowControlSequenceNumber(index == lastIndex ? response.getFlowControlSequenceNumber() : -1)
                    .build());
        }
        return refusals;
    }
}
