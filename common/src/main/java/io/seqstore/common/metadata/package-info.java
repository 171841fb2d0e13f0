/**
 * Immutable cluster metadata, and the requests that change it. Every collection iterates in a deterministic order, so
 * that controller replicas and seeded simulations compute identical results.
 */
package io.seqstore.common.metadata;
