# logview-2: surrounding lines stopped at a rollover

**Found by** the independent test of the log view in a browser. The last line of a backing index had no later neighbors.

**Cause.** They were filtered by the line's index.

**Fix.** The filter is a pattern in which the date and generation of that name are wildcards. Dropping the filter would mix in the other data streams of the target.

**Test.** `StatusPageIT.ordersLinesAcrossShardsRolloversAndWithinAMillisecond`.
