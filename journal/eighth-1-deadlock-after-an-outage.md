# eighth-1: waiting bulks deadlock after a short outage

**Found by** the independent test of the second design of the held bulks' memory ([fifth-1](fifth-1-deadlock-of-large-bulks.md)). It is open, and no fix was attempted. The cause is from reading.

**Symptom.** With 512 MB of heap, 100 uploads of 1.9 MiB with the Java client's headers, for 100 indices and 4.5 s each, fill the budget and its reserve. Their pipeline is missing for 9 s, while 100 more arrive.
Afterwards 199 and 200 of them got no answer, and a standard bulk got 429. It did not show with 80 uploads. Release 0.4.0 refuses these bulks, and does not hang.

**Cause.** `WaitingShare.decideGrowth` makes a claim without memory the `recoveringClaim`. `MemoryBudget.mayExceedLimit` refuses it for having none, and only a refusal by the share ends its turn.

**Next.** End the turn when the budget refuses such a claim. The simulation in `WaitingShareTest` must start and end outages separately in mid-run; it has them from the first step, and ends them together.
