# otlp-1: Under overload, OTLP exports outlasted their exporter's timeout

**Found by** the independent test of shippers: 29 of 4,905 exports took over 10 s, and none on 0.4.0. An exporter then resends records that are being stored.

**Cause.** The hold of 8 s omitted the upload and the waits for threads. An export could also queue for all of it, and only then start its write. With no hold left it counted as not held, and got the rest of 30 s.

**Fix.** For OTLP and syslog-ng the hold starts with the request's headers. The request may queue for half of what remains, and then gets 429 with nothing stored. It stays a held request when its hold is over.

**Rejected.** Ending a write with an unknown outcome at 10 s. An exporter with a longer timeout would get duplicates that it avoids today. So such a write can still take longer.

**Measured** with 600 connections that send gzip exports of 1,000 records for 35 s to one node on two cores of a busy machine:

| Build | Over 10 s | Slowest | Exports stored |
|---|---|---|---|
| Before, three runs | 358, 305, 58 | 12.2, 13.4, 13.4 s | 2,365, 1,789, 2,319 |
| After, three runs | 1, 0, 0 | 10.1, 9.5, 9.7 s | 1,491, 2,265, 2,108 |
| 0.4.0, one run | 198 | 16.4 s | 1,546 |

**Cost.** About 2,450 exports per run got 429, against 840, and each is decompressed first. The stored counts vary too much to show whether throughput fell.

**Test.** `ClientTypeTest`, seen to fail first. The limit on the queue time has only the measurement.
