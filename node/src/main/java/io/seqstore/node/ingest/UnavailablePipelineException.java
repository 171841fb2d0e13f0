package io.seqstore.node.ingest;

import io.seqstore.common.StoreException;

/** A document needs a pipeline or a GeoIP database that is missing or unusable. An operator can cure that, so the document is not at fault. */
public final class UnavailablePipelineException extends StoreException {
    UnavailablePipelineException(String reason) {
        super(400, "illegal_argument_exception", reason);
    }
}
