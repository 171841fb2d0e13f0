/** The index from document ids and request ids to sequence numbers: a heap table, and immutable hash-ordered runs. */
package io.seqstore.storage.idindex;
