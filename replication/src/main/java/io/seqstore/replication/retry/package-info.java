/** The coordinator's side of at-most-once writes. */
package io.seqstore.replication.retry;
