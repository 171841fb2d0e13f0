# search-9: A date histogram merged the buckets of an unsigned_long

The independent test of search found it. The end of a run lacked the column's offset of 2^63.
Such a column now uses no runs, like a floating-point one. `DateHistogramRangeTest.separatesTheDaysOfAnUnsignedLong` shows it.
