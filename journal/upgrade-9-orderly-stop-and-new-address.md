# upgrade-9: a shard stayed red after an orderly shutdown

**Found by** the independent tests of unproven copies and of the upgrade (open-29).

**Symptom.** The only copy of a shard stopped after its controller, rebooted and returned at another address. It needed `promote-stale --accept-data-loss`, although nothing was lost.

**Cause.** A sole candidate at another address may be a clone of a node that acknowledged more. Only a final position disproved that, and the last nodes to stop have no quorum for one.

**Failed attempt.** [A file that stood for the final position](shutdown-without-a-quorum.md) also waived the comparison with other candidates, and so vouched for an image.

**Fix.** A node writes its incarnation and log position to `node.stop` when it stops. Its next registration says so, and that waives the address rule alone. An original that had stopped acknowledges nothing
without registering again, which makes the clone detectably old. So the clone gains only what an image at the same address already has.

**Compatibility.** Earlier releases ignore the file and the trailing field, and leave the shard red. A stale file names another incarnation.

**Cost.** One small durable write at a stop.

**Tests.** `AddressChangeIT` failed without the fix, and keeps the shard red after a kill. `PromotionTest#orderlyStopExcusesAnotherAddressButNoMissingCandidate`. The simulator's nodes keep their addresses, so it does not cover the file.
