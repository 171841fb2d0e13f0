/** Simulated time, network, machines and clients around the production classes. */
package io.seqstore.simulator.cluster;
