# reports-8: `date` rejected formats with `||`

**Found by** the independent test of field types and dates. Days 1 to 9 of a syslog format got 400.

**Cause.** A missing year was prepended once to the whole format, also to the names `iso8601` and `TAI64N`.

**Fix.** A format is split if an alternative lacks a year. Names with digits are recognized, and `TAI64N` is parsed.

**Test.** `DateParserTest`; `PipelineDifferentialIT`.
