/** The replica: applying ranges, acknowledging them and receiving a file copy. */
package io.seqstore.replication.replica;
