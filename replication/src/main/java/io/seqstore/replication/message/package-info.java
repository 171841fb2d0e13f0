/** The messages between a primary and its replicas, and their encoding. */
package io.seqstore.replication.message;
