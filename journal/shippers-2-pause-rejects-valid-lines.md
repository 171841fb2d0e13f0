# shippers-2: A paused node rejected valid lines with 400

The independent test of shippers found it: after a pause of 1.5 s, the lines that were in a pattern got "interrupted after 1000 ms", which shippers discard.

**Cause.** Patterns, scripts and `foreach` had limits on elapsed time, which also passes during a pause, a collection or a wait for a core. `GROK` and `REPLACE` of ES|QL shared the first.

**Fix.** The limits count the thread's CPU time. Scripts and `foreach` poll a `CpuBudget`, which reads that clock only after 10 ms. Joni has only a timeout in elapsed time and cannot
resume, so `BoundedRegex` repeats an interrupted match with a doubled timeout, until one attempt has used 1 s of CPU by itself. A virtual thread has no CPU clock, so a slow match
and a simulated document move to a platform thread.

**Rejected.** Adding up the CPU time of the attempts fails a match of 0.5 s on a busy node and passes it on an idle one. A watchdog thread would need every match to register.
Joni has no callback with which to count steps.

**Cost.** An ordinary match reads no CPU clock. One that takes more than 50 ms loses those 50 ms. An endless one holds its thread for 1.3 s when idle, and for up to about 4 s of CPU under load.

**Test.** `CpuBudgetTest`.
