/** Resolves names against current metadata, and creates, blocks and deletes indices. */
package io.seqstore.node.catalog;
