/** The model of a shard's history and the invariants checked against it. */
package io.seqstore.simulator.check;
