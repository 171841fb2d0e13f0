# usage-1: the usage metrics counted a removed backing index, and omitted an added one

**Found by** the [checks of the remaining fixes](952-checks-of-the-remaining-fixes.md), as a lead. After `_data_stream/_modify`, the gauges differed from `_data_stream/_stats`.

**Cause.** The gauges took the stream from the name of an index.

**Fix.** They take it from the members of the stream, as the statistics do.

**Test.** `UsageIT#metricsFollowTheMembersOfAStream` failed without the fix.
