# search-17: "7d" was indexed as 7

The independent test of search found it. `Double.parseDouble` accepts Java's type suffixes and hexadecimal floats. OpenSearch does so only for
integers of up to 32 bits and floating-point types. Such literals now count only in explicit fields of those types; in a dynamic field they stay text.

`MixedTypePropertyTest.integersMatchExactly` shows it.
