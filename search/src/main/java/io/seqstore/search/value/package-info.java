/** Reads the typed values of fields in batches of documents, and converts them to and from their JSON form. */
package io.seqstore.search.value;
