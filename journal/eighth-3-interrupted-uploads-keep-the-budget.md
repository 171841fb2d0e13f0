# eighth-3: uploads that an outage interrupts keep the whole budget

**Found by** the independent test of the second design of the held bulks' memory ([fifth-1](fifth-1-deadlock-of-large-bulks.md)).

**Symptom.** A node was killed while 12 uploads of 10 MiB for its indices were in transit to another. Standard bulks of 5 MB for a healthy index got 429 in 7 of 8 probes. Release 0.4.0 serves them, but refuses 9 of the 12 uploads.

**Cause.** Each writable index's oldest claim grows beyond the share, and keeps that memory once it is blocked. Only a parsed bulk is checked against the three quarters.

**Fix.** In the design of [eighth-1](eighth-1-deadlock-after-an-outage.md), only one bulk at a time grows beyond three quarters, and that excess does not count against other clients.

**Test.** `WaitingShareTest.interruptedUploadsLeaveMemoryToStandardClients`, and the simulation there.
