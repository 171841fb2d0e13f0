# audit-5: A damaged `detached` directory prevented a start

**Found by** the independent audit of recent fixes, with a cleared inode. The node exited although its copies and its log were intact.

**Cause.** The fix of storage-6 covered the subdirectories, but not the directory itself.

**Fix.** The node starts without its detached copies. A later detachment skips the names that exist, so it cannot replace one of them if the error was transient.
`salvage` reads that directory only for a copy in it.

**Cost.** As in storage-6, their unflushed log records are released. While the damage lasts, a copy that must be detached is handled as in shard-1.

**Test.** `FailedCopyTest#unreadableDetachedRootDoesNotPreventAStart`.
