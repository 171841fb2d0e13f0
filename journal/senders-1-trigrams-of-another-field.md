# senders-1: A leading wildcard used the trigrams of another field

Found by the independent test of clients, in a comparison with release 0.3.0. After a few patterns on `trace_id`, those on `request_id` missed 35 to 75% of their matches, and a
`_delete_by_query` with `NOT` deleted documents that its query excluded. No release has this bug: the cache came with [830](830-search-cpu.md).

**Cause.** The trigrams of a dictionary were cached by segment and field name, and every restored field is named `value`. Its test had one field.

**Fix.** The key has the file of the dictionary. The other keys of `SegmentCache` take their names from the query or the segment, never from a restored field. It costs nothing.

**Test.** `RepeatedPatternTest.restoredFieldsOfOneSegmentShareNoTrigrams`.
