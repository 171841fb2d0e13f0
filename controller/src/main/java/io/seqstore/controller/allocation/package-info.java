/** Copy placement, rebalancing and allocation explanations, as deterministic functions of the metadata. */
package io.seqstore.controller.allocation;
