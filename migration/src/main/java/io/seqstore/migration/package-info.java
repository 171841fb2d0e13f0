/** Converts what earlier releases stored and the present one cannot read. */
package io.seqstore.migration;
