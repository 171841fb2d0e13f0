# membership-6: A restart admitted the copies of a full disk

**Found by** the independent test of shards, by reading, and shown in the simulator. Each restart admitted the copy and removed it again, which also drops an extra copy that stands in for it.

**Cause.** A registration reset the node's disk state until its next report.

**Fix.** It keeps the state of the same disk, except a failure. A process reports its disk only once it has registered, and knows its flood stage by then.

**Cost.** After space was freed, the admission waits up to 1.3 s for the report.

**Test.** `FloodStageScenarioTest.restartOnAFullDiskDoesNotAdmitItsCopy`.
