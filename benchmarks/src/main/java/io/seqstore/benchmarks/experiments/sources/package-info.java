/** The designs for sealed sources that journal/500-source-codec.md compares. */
package io.seqstore.benchmarks.experiments.sources;
