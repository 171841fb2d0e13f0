/** The tabular {@code _cat} endpoints. */
package io.seqstore.rest.cat;
