# leads-25: A detach that kept failing made a new directory every second

**Found by** a reading of the code during [the checks of the remaining fixes](952-checks-of-the-remaining-fixes.md).

**Cause.** A detach links the files and then deletes the copy. If the deletion failed, each retry linked them again. A retry also forgot an incomplete directory that could not be deleted.

**Fix.** A retry links the files only if no earlier attempt has, and first deletes the incomplete directory of its shard. Both facts are in memory, so a restart can add one more directory.

**Test.** `FailedCopyTest.repeatedDetachKeepsOneDirectory` failed without the fix, for both faults.
