# core-6: `safe_to_stop` counted a controller with a blocked disk

**Found by** the independent test of the core, as a variant of controller-11.

**Cause.** The status is served without the Raft thread, and any current directory counted as voting.

**Fix.** A voter counts only if its log reaches the leader's within 2 s. A disk that blocks while the log is idle shows with the next
entry.

**Test.** `ControllerClusterTest.voterWithABlockedDiskIsInactive`.
