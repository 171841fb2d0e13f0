/** Mappings, index building, queries and aggregations. */
package io.seqstore.search;
