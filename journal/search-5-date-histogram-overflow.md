# search-5: A date histogram looped forever

The independent test of search found it. The bucket after `Long.MAX_VALUE` wrapped around, so the search for a later start never ended.
Filling now stops at the last key, and the arithmetic of `DateRounding` is exact: a bucket outside 64 bits gets a 400. Saturation was rejected because it gives wrong keys.

`DateHistogramRangeTest` shows it.
