package io.seqstore.rest.document;

import io.seqstore.common.StoreException;
import io.seqstore.common.batch.WriteOutcome;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.controller.state.CapacityLimit;
import io.seqstore.node.ingest.UnavailablePipelineException;
import io.seqstore.node.write.BulkResults;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Decides which failures of a write keep a status that shippers discard: those that the item's own content, or the sender's request or
 * privileges, cause. Whatever an operator can cure becomes a 429, unless its retry would obstruct other lines. Bulks, single writes and OTLP exports all get their statuses from here.
 */
final class RejectionPolicy {
    private static final String DEFERRAL_TYPE = "cluster_block_exception";
    private static final String INVALID_NAME_TYPE = "invalid_index_name_exception";

    private RejectionPolicy() {}

    /**
     * Apart from an invalid name, a status 400 comes from the cluster's state: a template, a limit on shards, or an alias without a
     * write index.
     *
     * @param createsTarget whether the request creates a missing target, so that a 404 means that it was deleted meanwhile
     */
    static StoreException convertTargetFailure(StoreException failure, boolean createsTarget) {
        // The next attempt creates a deleted target.
        if (failure.getStatus() == 404 && createsTarget) {
            return new StoreException(429, DEFERRAL_TYPE, failure.getReason());
        }
        if (CapacityLimit.isExceededIn(failure)) {
            return new Deferral(failure, Scope.CLUSTER);
        }
        return failure.getStatus() == 400 && !failure.getType().equals(INVALID_NAME_TYPE)
                ? new Deferral(failure, Scope.DESTINATION)
                : failure;
    }

    /**
     * A sender that names a blocked index keeps the 403. One that names a data stream or alias has not chosen that index, and succeeds
     * after a rollover. An archived index behind an alias is one that is only read.
     */
    static StoreException convertBlockRefusal(StoreException refusal, WriteTarget target) {
        IndexMetadata index = target.getIndex();
        return index.name().equals(target.getName().text()) || index.settings().getArchive() != null
                ? refusal
                : new Deferral(refusal, Scope.DESTINATION);
    }

    static StoreException convertPipelineFailure(StoreException failure) {
        return failure instanceof UnavailablePipelineException ? new Deferral(failure, Scope.DESTINATION) : failure;
    }

    static boolean isDestinationDeferral(StoreException failure) {
        return failure instanceof Deferral deferral && deferral.scope == Scope.DESTINATION;
    }

    /** Whether a document reaches the processor that threw {@code failure} can depend on its content. */
    static StoreException deferProcessorFailure(UnavailablePipelineException failure) {
        return new Deferral(failure, Scope.DOCUMENT);
    }

    /** Returns the failure of an item that must not overtake an earlier write to its document, which has {@code deferral}. */
    static StoreException deferLaterWrite(StoreException deferral) {
        return new Deferral(
                StoreException.ofOverload("not applied, because an earlier item of the bulk must be retried first: "
                        + deferral.getReason()),
                ((Deferral) deferral).scope);
    }

    /**
     * For a client whose other lines wait for, or are resent with, a refused item. A deferral remains only if it concerns every destination that the
     * sender named, whatever the content. Any other is replaced by its cause. An OTLP exporter shares one queue among all destinations
     * and drops new records while it retries, so it keeps only that of a limit, in an export without another destination.
     * The other clients always keep that one, since a limit of the cluster soon concerns every destination.
     */
    static void rejectPartialDeferrals(WriteItems items, BulkResults results, ClientType clientType) {
        int[] deferredIndices = IntStream.range(0, results.hasFailures() ? results.getItemCount() : 0)
                .filter(index ->
                        results.getOutcome(index) == WriteOutcome.FAILED && isDeferral(results.getFailure(index)))
                .toArray();
        if (deferredIndices.length == 0) {
            return;
        }
        Set<WriteTarget.Name> deferredNames = new HashSet<>();
        for (int index : deferredIndices) {
            // The destination of an item that only follows a deferred one can be healthy.
            if (!((Deferral) results.getFailure(index)).originalFailure.isRetryable()) {
                deferredNames.add(items.getHeader(index).target().getName());
            }
        }
        boolean hasOtherDestination = IntStream.range(0, results.getItemCount())
                .anyMatch(index -> (results.getOutcome(index) != WriteOutcome.FAILED
                                || results.getFailure(index).isRetryable())
                        && !deferredNames.contains(
                                items.getHeader(index).target().getName()));
        for (int index : deferredIndices) {
            Deferral deferral = (Deferral) results.getFailure(index);
            boolean isRejected = switch (deferral.scope) {
                case DOCUMENT -> true;
                case DESTINATION ->
                    hasOtherDestination
                            || clientType == ClientType.OTLP
                            || items.getHeader(index).target().getName().isChosenByPipeline();
                case CLUSTER -> hasOtherDestination && clientType == ClientType.OTLP;
            };
            if (isRejected) {
                results.failItems(new int[] {index}, deferral.originalFailure);
            }
        }
    }

    /** Returns whether an item waits for an operator. Unlike an overload, that says nothing about the other items of its request. */
    static boolean isDeferral(StoreException failure) {
        return failure instanceof Deferral;
    }

    /** What the cause of a deferral concerns. */
    private enum Scope {
        DOCUMENT,
        DESTINATION,
        CLUSTER
    }

    private static final class Deferral extends StoreException {
        final StoreException originalFailure;
        final Scope scope;

        Deferral(StoreException originalFailure, Scope scope) {
            super(429, DEFERRAL_TYPE, originalFailure.getReason());
            this.originalFailure = originalFailure;
            this.scope = scope;
        }
    }
}
