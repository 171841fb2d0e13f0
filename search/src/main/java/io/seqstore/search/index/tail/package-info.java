/**
 * Presents the values that a segment builder has collected as a Lucene reader, while the builder keeps growing. A field
 * or term costs nothing here until a search reads it, and what was derived for it is extended by later versions.
 */
package io.seqstore.search.index.tail;
