# piped-12: four functions differed from Elasticsearch

**Found by** the independent test of ES|QL and live tail. `$10` was group 1, `"20270110"` a time in 1970, a span of 7 months started elsewhere, and `REVERSE` moved an accent.

**Cause.** One digit was read; `epoch_millis` was accepted; months counted from the year 0; code points were reversed.

**Fix.** A reference takes as many digits as form a group, a string must be ISO 8601, months and years count from the year 1, and graphemes are reversed. Elasticsearch was not run.

**Cost.** A string of milliseconds needs `TO_LONG` first. Buckets of several years move by one year.

**Test.** `LanguageTest`.
