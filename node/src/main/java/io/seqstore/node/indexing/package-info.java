/**
 * Feeds the search index of every local copy from its stable history, or from the segments of its primary.
 *
 * <p>The thread of the {@code IndexingPipeline} owns all scheduling state. It wakes for an event of one copy, asks that
 * copy's pure planner what to do, and hands the tasks to the threads of the {@code IndexingPool}, whose results come back
 * as events. No thread wakes periodically.
 */
package io.seqstore.node.indexing;
