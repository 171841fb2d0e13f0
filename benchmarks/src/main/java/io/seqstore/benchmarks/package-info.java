/** JMH microbenchmarks. */
package io.seqstore.benchmarks;
