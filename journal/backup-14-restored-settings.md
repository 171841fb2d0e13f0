# backup-14: A restore dropped settings that decide behavior

Found by the independent test of backup. A renamed hidden index became visible, and a rollover failed on its restored successor.

**Cause.** `index.hidden` was removed from every renamed index, and the id of the predecessor had no replacement.

**Fix.** Only a renamed backing index becomes visible. A successor gets the new id of its restored predecessor.

**Test.** `RestoreIT.renamedIndexStaysHidden`, `rolloverReusesARestoredSuccessor`.
