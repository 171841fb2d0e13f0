# leads-22: An abandoned restore kept its pin in an unregistered repository

**Found by** a reading of the code during [the checks of the remaining fixes](952-checks-of-the-remaining-fixes.md). Another cluster could then delete that snapshot only with `accept_data_loss=true`.

**Cause.** The entry of a restore had only the name of its repository, so without a registration it was removed and the pin stayed.

**Fix.** From feature level 4, the entry has the location of its pin. If that is no longer registered when the restore ends, the node tries once to delete the pin there, and logs a failure.

**Rejected.** Deleting the pin when the repository is unregistered: the restore resumes after a new registration, and needs its snapshot until then.

**Remains.** The pin stays if that store is unreachable at that moment, or the restore began before the finalization.

**Test.** `RepositoryLockIT.abandonedRestoreDeletesItsPinInAnUnregisteredRepository` failed without the fix.
