/** Sets of sequence numbers, for gap tracking and in messages. */
package io.seqstore.replication.range;
