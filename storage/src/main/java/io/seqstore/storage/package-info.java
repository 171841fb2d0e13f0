/** Write-ahead log, segments, id index and compaction. */
package io.seqstore.storage;
