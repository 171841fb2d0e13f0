/** Decides what each copy indexes, pulls, merges and commits. It has no threads, locks, clock or I/O. */
package io.seqstore.node.indexing.plan;
