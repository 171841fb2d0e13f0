# lines-1: One blocked data stream lost and duplicated the OTLP records of healthy ones

The independent review of the fix of open-7 found it. The OpenTelemetry SDK lost 2,745 of 6,000 records of a healthy data stream, and stored the rest twice.

**Cause.** That fix made a block a 429. The node held the whole export for 8 s and answered 503. The exporter resent all of it, and its queue overflowed meanwhile.
The held bulks of pino, winston, the Java client and syslog-ng waited in the same way.

**Fix.** For these clients, `RejectionPolicy.rejectPartialDeferrals` replaces the 429 by its cause before the request is held, if the request has another destination,
or if a processor failed or chose the index. A target that was deleted during its creation needs no operator, and is still resent.

**Cost.** Such a line is discarded, as in 0.4.0, so open-7 is open again for it. A first version also discarded a line at a limit of the cluster, which 0.4.0 promises to keep; that line is held as before (`CapacityLimitIT`).
A bulk whose every destination waits still gets 429, because the node cannot tell whether its sender has others. That sender's later lines wait too.

**Rejected option.** A 429 for an OTLP export with only blocked records. The exporter has one queue for all data streams, so a burst of blocked records would still overflow it.

**Test.** `OtlpIT.rejectsOnlyTheRecordsOfABlockedDataStream` and `IngestPipelineIT.holdsNoBulkForADeferralThatConcernsOnlySomeLines`.
