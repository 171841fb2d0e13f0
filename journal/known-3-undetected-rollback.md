# known-3: A restored controller can roll the metadata back unnoticed

**Found by** the review of the documented limits. It is outside the fault model.

**Why no fix is possible.** Let A and B commit a change while C is cut off. A and every node that saw the change become unreachable, and B is
restored, with its memory, from before the change. B and C are then in exactly the state of a run in which A failed before the change. Two
running controllers of three must keep serving in that run, so they serve in this one. After a reboot B waits for A, so there the same needs
old images on both.

**Considered.** Requiring an answer from every data node before each election would find more witnesses, but one lost node would then stop
failover. A history of more than 16,384 versions would let a later witness stop the controllers, but undo nothing: by then the writes of both
histories exist, and a shard's copies report the conflict themselves.

**Test.** `RaftGroupTest.voterRestoredWithItsMemoryCompletesAQuorumWithoutItsLaterEntries` asserts the limit.
