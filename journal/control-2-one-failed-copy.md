# control-2: One unreadable sector kept every new index off its node

**Found by** the independent check of the controller fixes, as a regression of history-7. On a single node, five of eight new indices got 503.

**Cause.** The node reported its disk as failed if any copy had an I/O error. The cost seemed to end with the node's restart, but a bad sector
fails its copy again after each one.

**Fix.** Only a failure or a stall of the log counts, since only that affects a new copy.

**Test.** `SelfRecoveryIT.nodeWithOneFailedCopyReceivesNewCopies`.
