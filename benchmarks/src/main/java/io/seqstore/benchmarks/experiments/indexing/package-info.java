/** Compares search index designs on one shard copy and one thread. The results are in journal/050-index-design.md. */
package io.seqstore.benchmarks.experiments.indexing;
