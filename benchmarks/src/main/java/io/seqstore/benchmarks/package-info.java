/** Benchmarks of single stages. The package {@code experiments} compares rejected designs with the chosen ones. */
package io.seqstore.benchmarks;
