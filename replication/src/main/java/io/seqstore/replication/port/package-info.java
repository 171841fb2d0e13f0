/** The interfaces and values through which the protocol meets storage, the network, the controller and its callers. */
package io.seqstore.replication.port;
