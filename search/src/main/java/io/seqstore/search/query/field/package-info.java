/** Term-level queries on the variants of a field and on untyped paths. */
package io.seqstore.search.query.field;
