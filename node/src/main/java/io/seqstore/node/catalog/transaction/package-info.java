/** Reads current metadata, and commits serializable changes to it. */
package io.seqstore.node.catalog.transaction;
