/** Operator endpoints for shard allocation, node maintenance and controller membership. */
package io.seqstore.rest.allocation;
