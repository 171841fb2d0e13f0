# known-23: A forced promotion can revive a write that the lost history rolled back

**Found by** the simulator (111, 211, 397). **Not fixed.**

**Why no fix is possible.** A stale copy holds an operation above its checkpoint. In one run the primary acknowledged it after that copy's fsync; in another the
primary failed first, and its successor rolled it back while the copy was away. Once all other copies are lost, the copy holds the same bytes in both. Dropping the
operation loses an acknowledged write in the first run, and keeping it revives one in the second. The client of the second run was told that its write may take
effect, so keeping it is the lesser error. Recording each rollback at the controllers would tell them apart, but only for a history that the operator has
just given up, and would add a commit to every failover.

**Test.** `KnownLimitScenarioTest#forcedPromotionRevivesNoRolledBackWrite` is expected to fail.
The simulator checks the new history for the requests that begin in it.
