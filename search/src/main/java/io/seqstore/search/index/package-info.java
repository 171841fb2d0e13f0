/** The search index of a shard copy: derived from its stable operations, and read through a {@code SearchView}. */
package io.seqstore.search.index;
