# known-2: A node that is resumed from a snapshot with its memory counts as paused

**Found by** the design of the promotion rules (320). It could be promoted without the writes that it had acknowledged since the snapshot.

**Cause.** The limit said that such a node is in exactly the state of a paused one. That is true of the node, but not of the controllers: they have heard
higher log positions from the same incarnation.

**Fix.** A controller ignores a heartbeat below the highest position that it has heard or that the metadata log records, so the node stays absent, and sends that position back. A node whose log
is shorter exits, and its next process is judged as an old disk. The node decides, because a delayed heartbeat looks the same to the controller.

**What remains.** A snapshot from after the node's last heartbeat, or one that is resumed before the node counts as absent,
is not noticed in time. The first leaves no trace, by the argument of known-1. A node of 0.2.0 is not checked.

**Wrong guess.** The first fix used only the controllers' memory, and called their restart a limit. The leader commits the positions every second.

**Cost.** One new message type, sent only to nodes of 0.3.0.

**Test.** `EvidenceScenarioTest#processThatIsResumedFromASnapshotIsNotPromotedAndExits` and `ControllerClusterTest.resumedProcessIsEvictedAfterEveryControllerHasRestarted`,
which rewind the reported position. No real machine was resumed.
