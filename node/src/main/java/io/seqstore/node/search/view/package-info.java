/** Keeps the views of local copies recent enough for searches. */
package io.seqstore.node.search.view;
