/** Has a new JVM compile the work of a primary before the node gets any. */
package io.seqstore.node.warmup;
