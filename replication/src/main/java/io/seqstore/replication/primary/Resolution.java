package io.seqstore.replication.primary;

import io.seqstore.common.batch.Batch;
import io.seqstore.common.batch.WriteResults;
import org.jspecify.annotations.Nullable;

/**
 * What a write request does on the primary.
 *
 * @param batch the stamped operations, or null if the request stores nothing
 * @param isRead whether some result stores nothing, and therefore needs a read barrier
 * @param observedSeqNo if {@code isRead}, what the global checkpoint must cover before the results are returned
 */
record Resolution(@Nullable Batch batch, WriteResults results, boolean isRead, long observedSeqNo) {}
