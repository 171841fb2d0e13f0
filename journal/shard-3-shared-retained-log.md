# shard-3: An erased source stayed in a log file that two detached copies retained

**Found by** the independent test of one shard, as a variant of known-50. Every step of the procedure succeeded.

**Cause.** The force merge keeps the records of detached copies, whose directories the procedure deletes only afterwards. Nothing rewrote a file that another copy still
retained, and its list of owners was updated only when a whole file was released.

**Fix.** The list follows every change, and a node rewrites its retained files when it notices a deleted directory.

**Rejected.** Rewriting whenever a file loses an owner would copy the log once for each of a node's expiring detached copies, on the thread that flushes.

**Cost.** One rewrite per deletion by an operator.

**Test.** `FailedCopyTest#deletionOfADetachedDirectoryErasesItsRecordsFromASharedLogFile`.
