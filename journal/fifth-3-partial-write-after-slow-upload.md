# fifth-3: After a slow upload, a batch of syslog-ng was stored in part and resent without end

**Found by** the independent test of the fixes, as a regression from [otlp-1](otlp-1-hold-without-its-waits.md). After an upload of 9 s, four attempts stored 20,885 documents for 10,000 lines.

**Cause.** The upload used up the hold of 8 s, from which the pipeline took its timeout. It got 0.5 s, and the processed part was written. A refusal by one of several shards likewise got no resend.

**Fix.** A hold never shortens the timeout of a pipeline. Once a part of the request is stored, its hold counts from the start of the write, as in 0.4.0: a refusal then always causes duplicates, and a late answer only if the client times out.

**Cost.** A request with a slow pipeline, or a partly stored one, can outlast a client's timeout of 10 s.

**Test.** `SlowUploadIT`.
