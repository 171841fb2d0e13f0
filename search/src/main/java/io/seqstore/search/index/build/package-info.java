/**
 * Builds a segment from a batch of documents. Collecting only appends term ids, text numbers and numbers to flat arrays. Writing then
 * sorts each field's terms once and inverts its array with a counting sort.
 */
package io.seqstore.search.index.build;
