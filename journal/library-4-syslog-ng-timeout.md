# library-4: syslog-ng stored lines twice when a write took over 10 s

Found by the independent test of clients.

**Cause.** Its default timeout is below the 30 s for which a node retries a write.

**Fix.** The manual sets 40 s.

**Not a bug of the server.** The client resends lines without ids, and deduplication by content would lose repeated lines.

**Test.** `ShipperOutageIT.onlyDefaultSyslogNgDuplicatesAWriteThatOutlastsItsTimeout` runs the real program with both timeouts.
