# leads-5: A local cluster trusted an old disk image

**Found by** the independent follow-up of leads. A get returned an overwritten revision.

**Cause.** `cluster start` put `path.runtime` on the disk of the node.

**Fix.** It uses the default, which is in memory.

**Elsewhere.** A `path.runtime` that is set to a disk kept stale records across a power loss. The directory now names its boot, and a start
deletes the records of another. They keep their names and format, which 0.2.0 reads after a rollback. An image that includes `path.runtime`,
restored without a reboot, is a machine restored with its memory (known-3).

**Test.** `ClusterCommandIT.keepsNoRuntimeRecordInItsDirectoryAndStopsAfterARename`, `RuntimeFileTest`.
