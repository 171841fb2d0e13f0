# jvm-1: A blocked system disk stops a node whose data disk works

**Found by** the analysis of one failure of `OverloadIT`, at a load average of 180 on 32 cores. A node was absent for 0.5 s, and had not withheld its heartbeats.

**Wrong guess.** Garbage collection: the longest safepoint in six nodes of that test, at a load of 120, was 172 ms.

**How it showed.** With `/tmp` on a frozen file system and `path.data` on another, a node answered none of 8 writes within 5 s.
Whether this caused the failure of the test is unknown; the host's load could have too.

**Cause.** The JVM maps its counters from a file in `/tmp`, and writes them during each safepoint. A write to a mapped page waits for the file system.

**Fix.** `-XX:+PerfDisableSharedMem`. The same experiment then acknowledged all 8 writes.

**Cost.** `jps` and `jstat` do not see a node. `jcmd PID` still attaches.

**Test.** `StartupCheckIT#mapsNoFileForTheCountersOfTheJvm`. Freezing a file system needs privileges that the tests do not have.
