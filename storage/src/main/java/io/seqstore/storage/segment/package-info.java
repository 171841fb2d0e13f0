/** Segments: the stable batches or sealed ranges of a copy in sequence order, each with an index from sequence number to file offset. */
package io.seqstore.storage.segment;
