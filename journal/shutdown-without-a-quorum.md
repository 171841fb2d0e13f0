# An orderly shutdown of a cluster counted as a power loss

**Found by** the independent test of the rules for unproven copies. Four nodes were stopped in turn with SIGTERM and rebooted, and the last returned at another address, as a container does.
One shard without replicas and one with a replica stayed red until `promote-stale --accept-data-loss`. Stopping that node alone, or all nodes at once, left the cluster green.

**Cause.** The last nodes to stop have no controller quorum for their final position, and the reboot erases the record in `path.runtime`. That used to cost only a comparison with the other
candidates. Since leads-3, a sole candidate at another address needs a final position.

| Option | Result |
|---|---|
| Document that addresses must survive a planned shutdown too | Rejected. Nothing was lost, yet the operator has to accept data loss. |
| Exempt a changed address after a shutdown | It needs a record of the shutdown as well, and a second rule in the controller. |
| Write the final position to the data directory, and send it at the next start | Chosen. It uses the existing command, so it needs no feature level. |

**Why an image cannot misuse the file.** It states that one incarnation acknowledged nothing beyond one position, which is true whoever reports it. A later process registers before it
acknowledges anything, and the controllers then ignore the statement. A loss of metadata skips incarnations. An image whose log ends before the position is distrusted.
A controller has no such registration, which is why [its Raft position](220-lost-controller-majority.md) cannot be kept in this way.

**Not in `node.incarnation`.** On a full disk that file is overwritten in place, so a longer content would leave bytes that fail the checksum of the next, shorter one.

**Cost.** One small durable write at a shutdown, and one commit at a start after a reboot.

**Tests.** `PromotionIT.copyThatStoppedWithoutAQuorumIsPromotedAloneAfterARebootButNotItsImageFromThen` and `FinalPositionFileTest`. The simulator has no such file; it covers a final
position that the next process sends from `path.runtime`.

## Reverted

The fix is commit c095f03b. **Wrong guess:** that the controllers always know of the later process. An independent test copied the directories of the only controller and of one data node after an orderly stop,
wrote 20 more documents, cut the power and restored both copies. The file then vouched for the image, which was promoted alone and answered without those documents in 2 of 2 runs, although another disk had them.
Release 0.3.0, and this build without the file, stayed red. A controller image is outside the fault model, but the file made it a silent loss in order to save an operator's command, and the simulator did not cover it.

[upgrade-9](upgrade-9-orderly-stop-and-new-address.md) has the narrower design that replaced it.
