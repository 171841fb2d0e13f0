# known-50: A log file that a failed copy retains keeps erased sources of other indices

**Found by** the review of erasure (332). The procedure told the operator to repair or delete every such copy first.

**Cause.** A log file was retained whole for the records of one copy.

**Fix.** A force merge rewrites each retained file. The records of other copies keep their lengths, but become zeros without an owner, and the bytes of the file's earlier uses
are dropped. If a damaged header prevents that, the force merge fails and names the copies.

**What remains.** The id of a deleted document stays for `index.gc_deletes`, because that is what rejects a late write with an older version.

**Cost.** Each force merge copies the retained files, at most `storage.wal.size` per such copy. The format is unchanged.

**Test.** `FailedCopyTest#erasureRemovesOtherSourcesFromTheLogFilesOfAFailedCopy`.
