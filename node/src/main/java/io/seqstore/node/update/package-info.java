/** Applies update requests to JSON sources, without parsing them into trees. */
package io.seqstore.node.update;
