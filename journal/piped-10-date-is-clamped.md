# piped-10: a date outside 1677 to 2262 was replaced beside `date_nanos`

**Found by** the independent test of ES|QL and live tail. Go's zero time became 1677-09-21, without a warning.

**Cause.** `TimeUnit.toNanos` saturates.

**Fix.** Such a value is null, with a warning. Making the column a `date` instead would cut the nanoseconds of every other row.

**Test.** `EsqlApiIT.replacesNoDateOutsideTheRangeOfDateNanos`.
