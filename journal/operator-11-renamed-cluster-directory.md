# operator-11: `cluster stop` missed running nodes

**Found by** the independent test of the operator tools. The directory was renamed while they ran.

**Cause.** The marker of a process came from the present path.

**Fix.** It comes from the recorded `log_file`.

**Test.** `ClusterCommandIT.keepsNoRuntimeRecordInItsDirectoryAndStopsAfterARename`.
