/** Turns stored operations into typed field values, independently of the index layout that receives them. */
package io.seqstore.search.index.document;
