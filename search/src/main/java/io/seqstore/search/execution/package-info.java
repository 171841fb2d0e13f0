/** The search request body, and its query phase on the shards of one node. */
package io.seqstore.search.execution;
