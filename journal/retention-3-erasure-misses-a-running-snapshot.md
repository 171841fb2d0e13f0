# retention-3: The erase procedure kept a snapshot with the document

Found by the independent test of retention. A document that was first written while a snapshot ran could be restored from it after the procedure.

**Cause.** The procedure selected the snapshots that began after the first write, but a shard is copied up to its checkpoint at the time of its task.

**Fix.** It selects those that ended after the first write. No code changed.

**Test.** None in the project. The tester's script passes with the new selection.
