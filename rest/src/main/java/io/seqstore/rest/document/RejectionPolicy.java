package io.seqstore.rest.document;

import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.node.ingest.UnavailablePipelineException;

/**
 * Decides which failures of a write keep a status that shippers discard: those that the item's own content, or the sender's request or
 * privileges, cause. Whatever an operator can cure becomes a 429. Bulks, single writes and OTLP exports all get their statuses from here.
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
        boolean isCausedByCluster = failure.getStatus() == 400
                ? !failure.getType().equals(INVALID_NAME_TYPE)
                : failure.getStatus() == 404 && createsTarget;
        return isCausedByCluster ? new Deferral(failure) : failure;
    }

    /**
     * A sender that names a blocked index keeps the 403. One that names a data stream or alias has not chosen that index, and succeeds
     * after a rollover. An archived index behind an alias is one that is only read.
     */
    static StoreException convertBlockRefusal(StoreException refusal, WriteTarget target) {
        IndexMetadata index = target.getIndex();
        return index.name().equals(target.getName().text()) || index.settings().getArchive() != null
                ? refusal
                : new Deferral(refusal);
    }

    static StoreException convertPipelineFailure(StoreException failure) {
        return failure instanceof UnavailablePipelineException ? new Deferral(failure) : failure;
    }

    /** Returns whether an item waits for an operator. Unlike an overload, that says nothing about the other items of its request. */
    static boolean isDeferral(StoreException failure) {
        return failure instanceof Deferral;
    }

    private static final class Deferral extends StoreException {
        Deferral(StoreException cause) {
            super(429, DEFERRAL_TYPE, cause.getReason());
        }
    }
}
