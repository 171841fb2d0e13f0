# queries-4: `auto_date_histogram` was refused on several segments

**Found by** the independent test of queries. 31 hours in 8 segments got `too_many_buckets_exception` for 374 buckets.

**Cause.** Each short segment chose seconds, and their shared aggregator applied the limit of the response to 112,000 intermediate keys.

**Fix.** A segment takes the unit for all matches so far. That is never coarser than the final one, and bounds the keys of a unit to 60,000. Lifting the limit was rejected, because memory would grow with the range.

**Test.** `LargeInputIT.answersAnAutoDateHistogramOverSeveralSegments`.
