/** Shares the search threads of a node fairly, and preempts long searches. */
package io.seqstore.node.search.scheduling;
