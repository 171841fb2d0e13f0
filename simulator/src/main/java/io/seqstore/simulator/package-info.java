/** Seeded simulation of the production protocol classes. */
package io.seqstore.simulator;
