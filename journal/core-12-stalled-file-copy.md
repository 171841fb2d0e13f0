# core-12: A stalled file copy holds the retention floor without a limit

**Found by** the independent test of the core, by running the trigger of replication-8 for longer.

**Cause.** Once its history was released, the replica with blocked fsyncs needed a file copy, and a file copy retained all history for as long as its
receiver sent anything.

**Fix.** A file copy ends after the retention period, and at least 10 s, without a request for a higher offset. That also releases the files that it pinned.
The next one for that process retains nothing until it has made progress. A receiver adds the bytes that it has verified to its offset, so a long
installation counts as progress.

**Cost.** A receiver of 0.2.0 shows no progress while it installs, so with a period below its installation time it can need another file copy.

**Test.** `RetentionScenarioTest#fileCopyWithoutProgressReleasesTheHistory`.
