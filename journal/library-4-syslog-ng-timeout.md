# library-4: syslog-ng stored lines twice when a write took over 10 s

Found by the independent test of clients.

**Cause.** Its default timeout is below the 30 s for which a node retries a write.

**Fix.** The manual sets 40 s.

**Test.** `ExternalClientsIT.documentedSyslogNgBatchGoesToOneShardAndOutlastsItsRetries` checks the value, and does not run syslog-ng.
