# shippers-8: standard grok patterns cut values

**Found by** the independent test of shippers and pipelines. `PATH` cut `libstdc++.so`, and `SYSLOGLINE` rejected `(sd-pam)`.

**Cause.** The definitions came from java-grok, which is no longer updated.

**Fix.** They come from opensearch-grok. Its matcher is not used, because it bounds neither CPU time nor memory. Three definitions are overridden:
`UNIXPATH` and `URIPROTO` have nested repetitions that are exponential on a line that does not match, and `EMAILLOCALPART` cuts `1a@b.c`.

**Cost.** `HOSTPORT` no longer sets `PORT`. The hour of `TIMESTAMP_ISO8601` needed two digits until second-3.

**Test.** `ProcessorsTest.processesDocument`; `PipelineDifferentialIT`.
