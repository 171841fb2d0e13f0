/** Cluster-wide statistics and maintenance: flush, force merge, verification and the operation feed. */
package io.seqstore.node.admin;
