# storage-6: An I/O error in `detached/` prevented every start

**Found by** the independent test of the core, by reading. A unit test confirmed it.

**Cause.** A start tolerated a corrupt descriptor of a detached copy, but no failure to look it up, open it or delete a partial directory.

**Fix.** Such a directory is kept like one with a corrupt descriptor.

**Cost.** Its unflushed log records are released, so a salvage of it reads only its own files.

**Test.** `FailedCopyTest#unreadableDetachedDirectoryDoesNotPreventAStart`.
