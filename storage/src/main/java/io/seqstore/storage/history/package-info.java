/** The stable history of one copy: its set of files, the part that is still on the heap, reads and compaction. */
package io.seqstore.storage.history;
