# eleventh-4: a restore that completed from a copy left its pin in the original

**Found by** the independent test of the fix of [leads-22](leads-22-pin-in-an-unregistered-repository.md). The snapshot could not be deleted there.

**Cause.** Only an abandoned restore deleted the pin at its recorded location.

**Fix.** A completed one does too.

**Test.** `RepositoryLockIT.restoreThatCompletesFromACopyDeletesItsPinInTheOriginal`, which failed before.
