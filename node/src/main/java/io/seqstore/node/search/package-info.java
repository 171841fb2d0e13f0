/** Distributed search: copy selection, query then fetch, scrolls, and the recency of views. */
package io.seqstore.node.search;
