# connectors-4: `search` misordered a line at the end of its millisecond

**Found by** the independent test of the clients and connectors. A `date_nanos` line at .000999950 was printed after one at .001500000.

**Cause.** The command read the sort value through a double, which rounded it up to the next millisecond.

**Fix.** It truncates the decimal text.

**Test.** `HitTimesTest`, which failed before.
