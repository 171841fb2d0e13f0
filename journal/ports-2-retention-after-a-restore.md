# A restore changed the retention of a data stream

**Problem.** The retention is stored in the settings of the write index, and a restore can change the write index.

| Steps | Result |
|---|---|
| Restore a stream with 7d, set 100d or remove the lifecycle, restore the write index of a later snapshot | 7d again, without a message |
| The same, but restore a generation that is not the write index of its snapshot | No retention |
| Restore a former write index (7d) into a stream with 100d, take a snapshot, and restore only earlier generations of it | 7d. With advanced clocks, the restored indices were deleted. |

**Options.**

| Option | Verdict |
|---|---|
| Store the retention in the stream's entry | A new format of that entry, and a restore would still have two values to choose from |
| The existing stream always keeps its retention | Restoring a snapshot with 7d and then a later one with 100d would delete what the latest setting keeps. |
| The retention that deletes later wins, and only the write index of a snapshot contributes one | Chosen. A wrong choice costs disk space, not data. |

A write index that no restore created keeps its role, so its retention never changed.

**Later change.** At first, a stream of only earlier generations took the retention of a write index that was restored later. It could not record that a user wants no lifecycle, so a restore could start deletions. An existing stream without a lifecycle now gets none.

**Test.** `RestoreRetentionIT`.
