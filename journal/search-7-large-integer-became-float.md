# search-7: A large integer became a float

The independent test of search found it. An integer from 2^63 was detected as a decimal, so deleting one id deleted its neighbors.

Such a value is now an `unsigned_long`. One beyond 64 bits is a string of a `long` field, which `NumericStringsQuery` compares exactly; sorts and aggregations omit it with a warning.
A `double` was rejected because it still merges ids. The segment and commit formats have new versions, so the upgrade and a rollback rebuild each search index, and the
two releases exchange no segments. A path whose type 0.2.0 already decided as `float` keeps it, because the metadata does not say which value decided it.

`MixedTypePropertyTest.integersMatchExactly` shows it.
