# leads-5: A local cluster trusted an old disk image

**Found by** the independent follow-up of leads. A get returned an overwritten revision.

**Cause.** `cluster start` put `path.runtime` on the disk of the node.

**Fix.** It uses the default, which is in memory.

**Open.** The records name no boot, so a `path.runtime` that is set to a disk has the same fault.

**Test.** No test of its own yet.
