/** The replication protocol as deterministic state machines. */
package io.seqstore.replication;
