# reports-3: a December date with a weekday was rejected after New Year

**Found by** the independent test of field types and dates. `Thu Dec 31` got 400 on 1 January.

**Cause.** The text was parsed with the current year, whose weekday conflicts, before the year was moved.

**Fix.** In December and January the adjacent year is tried first.

**Cost.** In those two months, a date without a year is parsed twice.

**Test.** `DateParserTest`.
