# backup-2: An interrupted restore of several indices could not be repeated

Found by the independent test of backup. The repeated request got "already exists" for the index that was complete.

**Cause.** Completion removed the only record of where an index came from.

**Fix.** A metadata entry lists the complete indices until the last one of that snapshot completes. Opening all indices together would need no entry, but one corrupt shard would then block the others.

The fix first applied only after the finalization (maintenance-2).

**Test.** `RestoreIT.repeatedRestoreSkipsWhatIsComplete`.
