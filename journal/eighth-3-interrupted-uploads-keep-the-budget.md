# eighth-3: uploads that an outage interrupts keep the whole budget

**Found by** the independent test of the second design of the held bulks' memory ([fifth-1](fifth-1-deadlock-of-large-bulks.md)). It is open, and no fix was attempted. The cause is from reading.

**Symptom.** A node was killed while 12 uploads of 10 MiB for its indices were in transit to another. Standard bulks of 5 MB for a healthy index got 429 in 7 of 8 probes. Release 0.4.0 serves them, but refuses 9 of the 12 uploads.

**Cause.** Each writable index's oldest claim grows beyond the share, and keeps that memory once it is blocked. Only a parsed bulk is checked against the three quarters.
The rewritten `WaitingShareTest` is weaker here than its predecessor: it bounds the total only at three times the limit, and blocked bytes not at all.
