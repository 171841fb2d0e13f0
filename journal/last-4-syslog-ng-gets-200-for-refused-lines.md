# last-4: syslog-ng got status 200 for a bulk whose lines were partly refused

**Found by** the independent test of the last fixes, with a block that began during bulks with ids. syslog-ng reads no item, so it lost the lines with status 429.

**Cause.** `WriteResponse.Summary` exempted a deferral from the 503 of a partly stored bulk, to spare other destinations. `RejectionPolicy` has already replaced such deferrals, so the exemption only dropped lines that had been held.

**Fix.** The exemption is removed.

**Cost.** The resend repeats the stored part, as after any 503. In a bulk that is large enough for slices, that includes a slice with only healthy destinations.

**Test.** `IngestPipelineIT.failsTheRequestOfSyslogNgIfAPartIsStillDeferredAfterTheHold`.
