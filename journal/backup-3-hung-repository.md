# backup-3: A hung repository mount stopped unrelated requests

Found by the independent test of backup. Searches, health and metrics got no response after a few repository requests.

**Cause.** File I/O on a virtual thread occupies its carrier, and all blocking handlers share the carriers.

**Fix.** `RepositoryThreads` runs that I/O on platform threads of the repository. The verification that begins every request ends after 30 s. Moving whole handlers was rejected, because it would lose the credential that is bound to their thread.

**Cost.** One thread handoff per file operation. A request that has passed the verification still waits for a mount that hangs afterwards.

**Test.** `RestoreIT.hungRepositoryDelaysNoOtherRequest`.
