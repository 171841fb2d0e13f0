# membership-3: A failed disk was reported as empty

**Found by** a review of earlier fixes, and shown by the test below.

**Cause.** The report of history-7 does not read the disk, and carried a used fraction of 0 and no impaired peers. A leader of 0.2.0 reads only those, and would lift the node's watermark.

**Fix.** It repeats the last fraction, and has the impaired peers.

**Test.** `ControllerClusterTest.reportOfAFailedDiskRepeatsTheLastUsedFraction`.
