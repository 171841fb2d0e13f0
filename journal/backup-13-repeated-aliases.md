# backup-13: A repeated restore applied its aliases again

Found by the independent test of backup. After a rollover the alias had two write indices, or none.

**Cause.** Each attempt planned all groups.

**Fix.** An alias is added in the transaction that creates its index.

**Test.** `RestoreIT.repeatedRestoreSkipsWhatIsComplete`.
