# logview-5: lines of one millisecond were in the order of arrival

**Found by** the independent test of the log view in a browser. `seqstore search` ordered the same lines by their microseconds.

**Cause.** A `date` keeps milliseconds, and the page used only the order of the server.

**Fix.** The list, the surrounding lines and each page of Follow are ordered by the further digits of the source. If the limit cuts a millisecond, all its lines are fetched first.

**Cost.** One more request for a full page with such timestamps, and three more for each direction of the surrounding lines.

**Test.** `StatusPageIT.ordersLinesAcrossShardsRolloversAndWithinAMillisecond`.
