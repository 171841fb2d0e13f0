# storage-4: A copy with a file that cannot be opened was never rebuilt

**Found by** a review of the fix of core-2, as a lead. A unit test confirmed it.

**Cause.** A rebuild first detaches the old files, and opened each to learn its size. The error that had failed the copy thus failed every attempt to replace it.

**Fix.** The size is only a statistic, so such a file is kept without being counted.

**Cost.** The reported size of a detached copy can be too low.

**Test.** `FailedCopyTest#copyWhoseFileCannotBeOpenedIsDetached`.
