# relays-2: with two data nodes, a fault of one made the other unready

**Found by** the independent test of the fixes to links. It was a regression from the fix of links-3 that no release had.

**Symptom.** The node that held every primary, and acknowledged every bulk, answered 503 to its readiness probe while its only peer was cut off or frozen.

**Cause.** A node that reaches no witness counts as cut off, also if no third node exists.

**Fix.** It is unready only while a write through it needs an unreachable peer: as the primary, or as a replica of its own primary. If each of two nodes has a primary without a replica, a broken link still leaves neither ready.

**Test.** `NodeReadinessTest#cutOffNodeIsReadyOnceNoRequestNeedsThePeer` failed without the fix.
