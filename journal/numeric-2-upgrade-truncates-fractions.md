# numeric-2: The upgrade from 0.1.0 could turn a `float` into an integer type

A test of a lead found it, as a regression from [search-7](search-7-large-integer-became-float.md). A field with 10^19 and then 0.5 was a `float` in 0.1.0.
The upgrade made it an `unsigned_long`, which indexes 0.5 as 0.

**Cause.** The operations after the last commit of the search index are parsed to learn their types, and that used the new rule for large integers.

**Fix.** They are parsed under the rule of 0.1.0, so the type no longer depends on the time of the commit, and equals that of a snapshot.
Rejected: keeping the integer type unless the shard has a fraction, because another shard or a later write can have one.

**Cost.** Such a field keeps rounding its large integers, as in 0.1.0. That is the open part of search-7.

**Test.** `FieldScannerTest.recordsTheFloatThatTheReleaseChoseForALargeInteger`.
