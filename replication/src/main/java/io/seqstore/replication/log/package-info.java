/** The slots of one copy: gap tracking, the tail above the global checkpoint, and checkpoints. */
package io.seqstore.replication.log;
