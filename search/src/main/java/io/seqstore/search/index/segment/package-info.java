/** Segment files on disk: their lifetime, their presentation as Lucene readers, and merging. */
package io.seqstore.search.index.segment;
