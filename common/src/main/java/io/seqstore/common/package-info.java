/** Batch encoding, identifiers, settings and metadata records. */
package io.seqstore.common;
