/** Distributed search: copy selection, query then fetch, scrolls and points in time. */
package io.seqstore.node.search;
