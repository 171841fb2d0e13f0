# connectors-15: `user_agent` dropped the fourth component of a version

**Found by** the independent test of connectors, as a lead. Chrome 120.0.6099.109 became `120.0.6099`. OpenSearch's processor keeps all four, so a migrated query found no new line.

**Cause.** The rules of uap-java capture that component, but the library does not return it.

**Fix.** The processor reads it from the first matching rule. Searching the header for the three known components was rejected, since Edge has them twice.

**Cost.** Stored pipelines now store the longer version, which needs an upgrade step. An uncached header with three components passes the rules for agents twice; that was not measured.

**Test.** `ProcessorsTest.processesDocument`, one of whose cases had the short version.
