/** The write-ahead log that all shard copies of a node share. {@code docs/storage-format.md} specifies its files. */
package io.seqstore.storage.wal;
