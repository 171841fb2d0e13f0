/** Feeds the search index of every local copy from its stable history, on one thread pool with one memory budget. */
package io.seqstore.node.indexing;
