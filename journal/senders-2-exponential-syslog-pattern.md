# senders-2: grok took exponential time on a syslog line with a long host name

**Found by** the independent test of clients. It was a regression against 0.4.0 that no release had.

**Symptom.** With a fallback after a pattern that starts with `SYSLOGBASE2`, lines from a cloud host took 130 ms each, or got 400 after 1 s.

**Cause.** The definition that [shippers-8](shippers-8-grok-patterns-cut-values.md) took from opensearch-grok repeats the host name, which can be split at every `-` and `.`. Two such definitions had been replaced by reading, and this one was missed.

**Fix.** The host name occurs once, as in 0.4.0.

**Test.** `GrokDefinitionsTest` makes every standard definition fail on nine long, ordinary lines. Two exceeded the limit without the fix.
